# left24: a database with more commits hides the one that it is copied over

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [rows10](rows10-daily-database-hidden.md).

**How it showed.** `get -r` gave 288 readings of 828, with a warning.

**Cause.** It has the same inode and more commits, and the table was never seen to grow, so it may be a table of state.

**At first it was not fixed.** To list each would list every commit of a table of state, as in [weir3](weir3-state-database-floods.md).

**Test.** Its script in `testing/known/bugs`, which is expected to fail.

## Later

**Fix.** A table of 4 kB whose rows have all gone counts as a log, as a file of so many rows does, whatever the count of commits.

**What is left has no fix.** Take a table that was never seen to grow, and is short or keeps all the values of a column. One `update` of a table of latest values gives the very bytes that another day's file has, in the same inode. To list the second is to list the first at each commit, which was [weir3](weir3-state-database-floods.md). It warns, and `watch-logs` cures it.

**Test.** One script in each folder.

## Today

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost, a snapshot stays listed if the next lacks most rows of a table of readings, whatever the count of commits. A column of times or numbers that both have does not make it a table of latest values.

**Test.** Both scripts in `testing/known/settled`, which declare nothing, and fail on `2e17df333`. `a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone` tests the rule.
