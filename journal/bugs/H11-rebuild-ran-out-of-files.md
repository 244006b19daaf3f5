# H11: a rebuild of the index ran out of files

**How it showed.** After about 500 starts, a gateway whose index was damaged failed every start with "Too many open files".

**Cause.** Each log that had been indexed stayed open until the next checkpoint, and the limit on files was raised only after the
store was open.

**Fix.** A checkpoint is due once 64 logs wait for it, and the limit is raised first.

**Test.** `a_rebuild_after_many_starts_keeps_few_files_open` had more than 128 open at once.

**Cost.** None.

**Attacked.** After 170 starts and with a damaged index, a gateway whose hard limit was 256 files rebuilt it, and sent its backlog.
