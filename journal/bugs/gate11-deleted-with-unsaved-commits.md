# gate11: A database was deleted with unsaved commits

A model that tested the watcher found it. With `*-wal` in `watch-ignore`, ten commits were never saved, and `watch-delete` deleted the database once its logger died.

**Cause.** The listing dropped an ignored name before it noted it as a log, and the guard against deleting went by that listing.

**Fix.** Side files are recognised before any pattern is applied. A deletion asks the disk for the log and the journal while it holds its lease.

**Cost.** Nothing that was noticed.

**Test.** `the_first_look_finds_a_commit_in_a_new_log…` in `watch/tests/databases.rs`, and the bug's script.
