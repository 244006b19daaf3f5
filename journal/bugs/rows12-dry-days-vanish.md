# rows12: dry days vanished into an old file

**Who found it.** A model that attacked the fixes.

**How it showed.** A log of undated rows was emptied each day. Beside one old file with the same bytes, every dry day left the listing in silence.

**Cause.** The fix for lazy11 merged a truncated log into any saved file that began with its bytes.

**Fix.** Bytes that may recur are merged only into a file that was written no earlier than the log, and that stands for no earlier log.

**Test.** The script in `testing/known/settled`, which failed before.

**Attacked.** Another model found [late6](late6-time-cut-to-the-second.md).
