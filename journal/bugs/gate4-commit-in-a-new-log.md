# gate4: `sync` missed a commit in a new `-wal`

A model that tested the watcher found it. `sync` exited with 0 and said nothing, and the commit before it was not saved.

**Cause.** A look went by the previous listing to know which databases have a log.

**Fix.** A database whose log is new to this listing is considered again at its end.

**Cost.** One more `stat` for each new log.

**Test.** `the_first_look_finds_a_commit_in_a_new_log…` in `watch/tests/databases.rs`, and the bug's script.
