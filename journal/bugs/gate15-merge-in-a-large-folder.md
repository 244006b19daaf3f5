# gate15: in a folder of thousands of files, a merged log was listed twice

**How it showed.** A model that tested the watcher found it. `today.csv` was appended to `year.csv` and deleted during a restart. Both stayed listed, in silence.

**Cause.** A large folder is taken in over several scans. The file that had grown was put to rest before the last scan woke the missing one.

**Fix.** Until that last scan, up to 64 files that have grown stay awake, and no missing log counts as gone.

**Test.** `a_merge_during_a_restart_is_found_in_a_folder_that_takes_several_looks`.
