# user16: `get -r` laid an old `-wal` over a database that was put

A model that tested as a user found it. The copy had 20 of 520 rows, and passed its check.

**Cause.** A deleted file stays listed, and only the watcher knew of side files.

**Fix.** `resolve` gives such a file the flaw `leftover` (`reader/side_files.rs`), however it came in. `get -r` leaves it out and renames its own copy, S3 refuses it, and both rescues write it under another name.

**Cost.** The rule goes by order and times, so it always warns, and the file stays listed. An S3 sync must exclude it.

**Test.** `answers/side_files.rs`, and the bug's script.
