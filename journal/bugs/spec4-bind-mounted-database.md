# spec4: A bind-mounted database was saved without its log

A model that tested the documents' claims found it. It read as 495 of 1,200 rows, and was malformed, with no alert.

**Cause.** A database with no `-wal` beside this name counted as closed.

**Fix.** Every connection keeps a shared lock. If there is one and no log, no snapshot is taken, and an alert says to mount the folder.

**Cost.** Each closed database of that kind is opened at each look, unless its cursor rests.

**Test.** `a_database_whose_log_is_beside_another_of_its_names…` in `watch/tests/databases.rs`, and the bug's script.
