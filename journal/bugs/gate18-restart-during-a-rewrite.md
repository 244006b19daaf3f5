# gate18: a restart during a slow rewrite listed a log twice

**How it showed.** A model that tested the watcher found it. A logger had written only the header again when the node restarted. Its rows were then in two files, in silence.

**Cause.** The header was saved as a new log, and what would have put that right was only in memory.

**Fix.** A file that is begun in the old one's inode, and may still be open, says that its gateway does not know. Readers then compare the two. The state in memory is deleted.

**Cost.** A rolling window that takes several looks to write must be declared, or each copy stays listed.

**Test.** `a_log_that_is_written_again_across_a_restart_is_listed_once`.
