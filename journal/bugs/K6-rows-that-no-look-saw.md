# K6: rows that no look saw are lost in silence

**Who found it.** A model that replayed the recorded limits.

**How it showed.** Rows were written and truncated away between two looks, or left with their file while the gateway was off.

**Cause.** The folder then has the same names, bytes, inodes and times as if they had never been written.

**Fix. It is narrowed.** On Linux, inotify tells of each write to a log that the gateway has open. The gateway then copies the new rows to [the store of remnants](../keeping-what-a-scan-saw.md), at most ten times a second. If the next scan finds the log truncated, it saves them from there.

**Cost.** One more waking for each write, or ten a second. No thread is added, and the parts are the same. Rows beyond 256 kB between two scans go to a spool on the card.

**Test.** `rows_that_the_kernel_has_told_of_are_saved_though_they_are_truncated_before_any_scan`, a script in `testing/known/settled`, and one in `testing/known/bugs` for a log that leaves while the gateway is off.

**What is left** is [a stated limit](../../docs/KNOWN-LIMITS.md#watched-folders). The proof below covers a gateway that is off, a share, and rows that are truncated before they can be read. It does not cover preallocated logs, whose length shows no write, or a log that has no cursor yet, as when it is emptied at each scan. Nor does it cover other systems than Linux.

## Why no fix is whole

If the gateway is off, a log that gained rows and left leaves the same folder as one that only left. The rows are on no disk that the gateway can reach, and an alert would come for every log that is rotated out. If it runs, a notification says that a file was written, but the rows may be truncated before it can be read, and two notifications in a row become one. A shorter `watch-interval` narrows the gap as much.

## A log that is moved on its own disk

[A second reading](../second-reading-of-the-last-changes.md#the-proofs) found that the proof does not cover this, since the rows still exist. It is a limit by choice. We built neither way.

| Way | Why not |
|---|---|
| Open it by a stored file handle | That needs `CAP_DAC_READ_SEARCH`, with which a gateway could read every file of its machine. FAT and most shares keep no handle across a mount. |
| Search the disk for its inode | Each start after any log had gone would walk the whole disk, and read outside the folders that the user chose to send. FAT invents new inodes at each mount. |

The user can name the folder that logs are moved to as a further watched folder, and the move is then an ordinary rename.

**How far it reaches today.** Some rows that no scan saw are lost: the last of a file that leaves the folder while the gateway is off, and those that are truncated within a tenth of a second. On a share, in a preallocated log, in a log that no scan has found yet, and on a Mac or Windows, so are any that are truncated between two scans. Rotate by renaming, within a watched folder.
