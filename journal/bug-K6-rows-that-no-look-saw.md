# K6: rows that no look saw are lost in silence

**Who found it.** A model that replayed the recorded limits.

**How it showed.** Rows were written and truncated away between two looks, or left with their file while the gateway was off.

**Cause.** The folder then has the same names, bytes, inodes and times as if they had never been written.

**Fix.** **None.** No look can tell, so an alert would have to come at every rotation. Notifications from the kernel would shorten the gap on a local disk, and would not close it.

**Test.** Its script in `testing/known/bugs`.
