# left19: a restart takes commits from a database whose log has gone

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [loss3](loss3-database-parted-from-its-wal.md).

**How it showed.** The latest version had 10 readings of 100, with no alert. The earlier state stayed listed beside it, under a lasting name.

**Cause.** Only memory says that the last snapshot had commits which the bare file lacks.

**Fix.** The cursor keeps the time that the database's own file had while its log was newer. A checkpoint would have moved that. So a file that still has it, and has no log, has nothing new, and its last snapshot stays the latest.

**Test.** Its script in `testing/known/settled`.

**Cost.** One more optional field of a cursor. `sync` counts such a database as waiting until it is next written.
