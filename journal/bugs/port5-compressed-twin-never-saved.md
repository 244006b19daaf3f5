# port5: one gauge's compressed file passed for another's copy

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** It was never saved, and `watch-delete` deleted it.

**Cause.** A log that had gone matched any number of compressed files.

**Fix.** A log has one copy, and the one that bears its name comes first.

**Test.** Its script in `testing/known/settled`, which failed before.
