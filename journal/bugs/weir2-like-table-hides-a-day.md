# weir2: one like table hid a day's database

**Who found it.** A model that attacked the fix.

**How it showed.** A day that ended in the same row, or had a longer table of boots, became a version.

**Cause.** The fix of rows10 took any one table that went on for proof.

**Fix.** A short table does not outweigh a larger one that has gone, and the same last row shows nothing. Other rows under the same count of commits are another database, unless a logger has it open.

**Test.** Its script in `testing/known/settled`, which failed before.
