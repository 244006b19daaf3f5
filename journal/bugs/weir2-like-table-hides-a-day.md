# weir2: one like table hid a day's database

**Who found it.** A model that attacked the fix.

**How it showed.** A day that ended in the same row, or had a longer table of boots, became a version.

**Cause.** The fix of rows10 took any one table that went on for proof.

**Fix.** A short table does not outweigh a larger one that has gone, and the same last row shows nothing. Other rows under the same count of commits are another database, unless a logger has it open.

**Test.** Its script in `testing/known/settled`, which failed before.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to declare the name a log. A model that read the known issues against the tests' history found that.

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost. Two dry days share most rows. But a database that lacks some, has gained none, and is no later commit of the last is another database, and stays.

**Test.** Its script in `testing/known/settled` demands every day again, with no declaration, and fails on `2e17df333`. `a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone` tests the rule.
