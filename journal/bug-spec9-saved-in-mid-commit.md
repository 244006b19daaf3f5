# spec9: A database that left with its journal was saved in mid-commit

A model that tested the documents' claims found it. After `mv readings.db* elsewhere`, a sound database read as a malformed one.

**Cause.** The journal was sought under the name that the database had left.

**Fix.** `watch/sides.rs` seeks side files beside the open file's present path, and beside its last name, and remembers that a writer had died. A deleted database is saved only if its header shows a new commit and gives its true length.

**Cost.** Commits that no look saw, in a database that leaves in mid-commit, are an alert and are not saved. 

**Still open.** A logger commits, dies in its next transaction, and has its database and journal deleted, all between two looks. The gateway can tell only if that transaction made the file longer.

**Test.** `a_database_that_is_moved_in_the_midst_of_a_commit…` in `watch/tests/databases.rs`, and the bug's script.
