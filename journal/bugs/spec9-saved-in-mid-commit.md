# spec9: A database that left with its journal was saved in mid-commit

A model that tested the documents' claims found it. After `mv readings.db* elsewhere`, a sound database read as a malformed one.

**Cause.** The journal was sought under the name that the database had left.

**Fix.** `watch/sides.rs` seeks side files beside the open file's present path, and beside its last name, and remembers that a writer had died. A deleted database is saved only if its header shows a new commit and gives its true length.

**Cost.** Commits that no look saw, in a database that leaves in mid-commit, are an alert and are not saved. 

**Still open.** A logger commits, dies in its next transaction, and has its database and journal deleted, all between two looks. The gateway can tell only if that transaction made the file longer.

**Test.** `a_database_that_is_moved_in_the_midst_of_a_commit…` in `watch/tests/databases.rs`, and the bug's script.

## Later

**Fix.** A deleted database with a rollback journal no longer becomes a version of its last snapshot, unless it has all that one's rows. So a half-changed file hides no confirmed row.

**The name can still read as that file.** SQLite changes the header only as it commits, and no page says which transaction wrote it. So a commit and half a transaction leave the same bytes as one commit that changed just those rows, and the journal that would tell is gone. Refusing both would lose the last commits of every database that is closed and moved to another disk.

**Test.** `a_database_that_is_deleted_with_its_journal_hides_no_row_of_its_last_snapshot`, and a script in `testing/known/bugs` for what is left.

**Cost.** A database whose last commits changed a row, and that is deleted before the next look, is listed twice.

## Mended

Such a snapshot is now saved only if it has every row of the last. Otherwise the last stays, and there is an alert. That gives up the commits of one look, of a database that its logger has deleted.

**How far it reaches today.** A database with a rollback journal that is changed and deleted between two scans stays as its last snapshot, with an alert.

**Expected to fail.** [A script](../../testing/known/bugs/spec9_last_commit_of_a_deleted_database_is_lost.py) shows that the last commit is lost, with an alert.
