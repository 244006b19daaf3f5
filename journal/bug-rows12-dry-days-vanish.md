# rows12: Dry days vanished into an old file

A model that attacked the fixes found it. A log of undated rows was emptied each day, beside an old file with the same bytes. A mirror had 288 of 1,440 rows, with no warning.

**Cause.** The fix of lazy11 merged an emptied log into any saved file that had its bytes.

**Fix.** Bytes that may recur are merged only into a file that has changed since the log's last write, and that stands for no earlier log. Otherwise the log stays listed, as a twin.

**Cost.** Each such day has a warning. If the clock goes back before a true copy is made, its rows are listed twice, with that warning.

**Test.** The bug's script, in `testing/known/settled`. Its three variants failed before the fix.
