# gate6: a database that was reset with `cp` was hidden

**How it showed.** A model that tested the watcher found it. `cp empty.db readings.db` made last month's readings an earlier version, in silence.

**Cause.** The same inode was taken for the same database, whatever its count of commits.

**Fix.** It is the same only if that count has not fallen. One with a write-ahead log keeps no count, and must not have lost over a quarter of its length.

**Test.** `a_database_is_overwritten_for_sure_by_its_commits_and_not_at_all_by_a_copy_with_fewer`.
