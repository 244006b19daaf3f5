# left24: a database with more commits hides the one that it is copied over

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [rows10](bug-rows10-daily-database-hidden.md).

**How it showed.** `get -r` gave 288 readings of 828, with a warning.

**Cause.** It has the same inode and more commits, and the table was never seen to grow, so it may be a table of state.

**Not fixed.** To list each would list every commit of a table of state, as in [weir3](bug-weir3-state-database-floods.md).

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
