# left19: a restart takes commits from a database whose log has gone

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [loss3](bug-loss3-database-parted-from-its-wal.md).

**How it showed.** The latest version had 10 readings of 100, with no alert. The earlier state stayed listed beside it, under a lasting name.

**Cause.** Only memory says that the last snapshot had commits which the bare file lacks.

**Not fixed.** The cursor could note that, so that a start does not take the unchanged file for a new version.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
