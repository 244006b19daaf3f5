# loss3: A restart took commits from a database that had left its `-wal`

A model that attacked the fixes found it. A dead logger's database was renamed alone. After a restart it read as 10 of 100 confirmed readings, with no alert, and `watch-delete` deleted it.

**Cause.** Only memory said which log was that database's. After a start, the bare file was a new version, and the fix of spec5 hid the log.

**Fix.** A log that is first listed with commits and no database raises `watch_unsaved`. While there is one, no database that uses a log is deleted, and none is saved that is older than its last snapshot. That last rule does not hold at other times, since a restored copy, or one written after the clock went back, would then never be saved.

**Cost.** After a restart the alert comes even if those commits were saved, and `sync` fails until the log is moved or deleted.

**Still open.** If the log is deleted, or a new database takes its name, a restart still saves the bare file as the latest version. The commits are then only in the version before.

**Test.** `a_log_that_a_start_finds_without_its_database…` in `watch/tests/databases.rs`, and the bug's script.

**Attacked.** Another model found [late2](late2-torn-after-a-restart.md).
