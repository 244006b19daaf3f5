# spec5: An old `-wal` spoilt the next database

A model that tested the documents' claims found it. A query of the mirror gave the old database's 200 rows, and none of the new one's 300.

**Cause.** A side file was known only while its database was there. The step that empties a saved one overlooked resting cursors.

**Fix.** A side file whose database has gone is known by how it begins. That step wakes the cursors. Readers also keep such a file out, as for user16.

**Cost.** A log whose database the gateway never saw is not saved. It cannot be opened alone.

**Test.** `a_database_that_is_moved_is_saved_with_the_commits_in_its_log…` in `watch/tests/databases.rs`, and the bug's script.
