# weir3: a database of latest values was listed at each commit

**Who found it.** A model that attacked the fix.

**How it showed.** Five commits gave five files.

**Cause.** The fix of rows10 took its column of times for a key, and so its rows for gone.

**Fix.** A short table that keeps all the values of some column is one of state. If the database has a write-ahead log and is closed, nothing tells that from a day's copy, so its name warns. **That is still open,** since the warning is false for this logger.

**Test.** Its script in `testing/known/bugs`, which passes with `--journal`.
