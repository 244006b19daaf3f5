# K6: rows that no look saw are lost in silence

**Who found it.** A model that replayed the recorded limits.

**How it showed.** Rows were written and truncated away between two looks, or left with their file while the gateway was off.

**Cause.** The folder then has the same names, bytes, inodes and times as if they had never been written.

**Fix.** **None.** No look can tell, so an alert would have to come at every rotation. Notifications from the kernel would shorten the gap on a local disk, and would not close it.

It is [a stated limit](../../docs/KNOWN-LIMITS.md#watched-folders).

## Why no fix is whole

If the gateway is off, a log that gained rows and left leaves the same folder as one that only left. The rows are on no disk that the gateway can reach, and an alert would come for every log that is rotated out. If it runs, a notification says that a file was written, but the rows may be truncated before it can be read, and two notifications in a row become one. A shorter `watch-interval` narrows the gap as much.

## A log that is moved on its own disk

[A second reading](../second-reading-of-the-last-changes.md#the-proofs) found that the proof does not cover this, since the rows still exist. It is a limit by choice. We built neither way.

| Way | Why not |
|---|---|
| Open it by a stored file handle | That needs `CAP_DAC_READ_SEARCH`, with which a gateway could read every file of its machine. FAT and most shares keep no handle across a mount. |
| Search the disk for its inode | Each start after any log had gone would walk the whole disk, and read outside the folders that the user chose to send. FAT invents new inodes at each mount. |

The user can name the folder that logs are moved to as a further watched folder, and the move is then an ordinary rename.
