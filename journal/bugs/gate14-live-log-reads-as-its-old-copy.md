# gate14: deleting an old copy made the live log read as that copy

**How it showed.** A model that tested the watcher found it. `level.csv` had begun as a copy of `start.csv`. When that was deleted, `get level.csv` gave 11 of 7,211 lines.

**Cause.** The move of [gate1](gate1-deleted-file-vanishes-into-its-copy.md) threw away the longer file's cursor, and saved its rest again as backlog.

**Fix.** A file that has saved bytes keeps its cursor.

**Test.** `a_file_that_is_deleted_beside_its_copy_keeps_its_name_and_the_copy_is_not_saved_again`.
