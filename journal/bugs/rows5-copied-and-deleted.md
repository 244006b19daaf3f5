# rows5: a log that was put away with `cp` and `rm` was served twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** S3 gave 1,728 rows for 864.

**Cause.** The fix of gate1 kept every file that was deleted beside its copy.

**Fix.** A log that grew is merged into a file of just its bytes that was written after its last row, if that has its name or its time. Otherwise S3 refuses the log until it is settled. The first fix merged those too, which was [weir8](weir8-log-vanishes-into-a-twin.md). A file that never grew still stays, with a warning, since two gauges' tables of a dry day look just the same.

**Test.** `a_file_that_is_moved_is_listed_once_however_that_is_done` has its slow copy again, of a log that grew.
