# quay12: a dry day vanished into another gauge's long log

**Who found it.** A model that tested the newest fixes.

**How it showed.** The gateway was off for a day, and saved both gauges' rows at one look. When north's day was deleted long afterwards, it was said to be merged into south's log.

**Cause.** The fix of K13 searched a log's earlier long parts, whenever they had come.

**Fix.** A saved part counts only if a look had seen the deleted file whole before any look saw that part. Otherwise both stay listed, and warn.

**Test.** Its script in `testing/known/settled`.

**Cost.** A day that gains its last row and is appended to another file between the same two looks, and is deleted after the second, is listed twice with a warning.
