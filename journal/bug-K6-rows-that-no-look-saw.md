# K6: rows that no look saw are lost in silence

**Who found it.** A model that replayed the recorded limits.

**How it showed.** Rows were written and truncated away between two looks, or left with their file while the gateway was off.

**Cause.** The folder then has the same names, bytes, inodes and times as if they had never been written.

**Fix.** **None.** No look can tell, so an alert would have to come at every rotation. Notifications from the kernel would shorten the gap on a local disk, and would not close it.

Most of it is now [a stated limit](../docs/KNOWN-LIMITS.md#watched-folders). A log that is moved on its own disk is still a known issue, since [a second reading](second-reading-of-the-last-changes.md#the-proofs) found that the proof below does not cover it.

## Why no fix is whole

If the gateway is off, a log that gained rows and left leaves the same folder as one that only left. The rows are on no disk that the gateway can reach, and an alert would come for every log that is rotated out. If it runs, a notification says that a file was written, but the rows may be truncated before it can be read, and two notifications in a row become one. A shorter `watch-interval` narrows the gap as much.
