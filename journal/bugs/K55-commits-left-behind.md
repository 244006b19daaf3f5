# K55: Some commits of a database were never saved

It was a recorded limit, and a model that replayed those found it. None of 20 commits arrived of a database that was moved out with its `-wal`, and none of a 60 MB one with a rollback journal whose logger never paused.

**Cause.** The log was sought under the old name. The second needs a pause as long as two reads.

**Fix.** The first is mended by `watch/sides.rs`. **The second is still open,** and is an alert. Nothing says which pages a commit changed once its journal is gone, and a shared lock would make a logger with no busy timeout fail.

**Cost.** Up to 64 more open files.

**Test.** `a_database_that_is_moved_is_saved_with_the_commits_in_its_log…` in `watch/tests/databases.rs`, for the first case, and the bug's script.

## Later

**Fix.** None. One more way was thought through: copy all pages, read those that change again between two commits, and then check that the rest are as they were. But a page can change and change back meanwhile, as the list of free pages does under a queue, and the snapshot would then be corrupt. A late snapshot with an alert is better than that.

**Test.** Its script in `testing/known/bugs`.
