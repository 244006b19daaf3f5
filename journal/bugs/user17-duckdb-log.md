# user17: A DuckDB database had rows twice in a mirror

A model that tested as a user found it. It had 13 rows for 8.

**Cause.** Its deleted `.wal` stayed listed, and was played again.

**Fix.** That of user16, which knows this ending too.

**Cost.** As for user16.

**Test.** `answers/side_files.rs`, and the bug's script.
