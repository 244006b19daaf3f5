# gate12: Rows of over 4 kB were cut

A model that tested the watcher found it. Reads ended in mid-number, once in each `watch-finished-after`.

**Cause.** A file with no end of a line in its first 4 kB counted as having no lines.

**Fix.** Its last mebibyte is searched too.

**Cost.** That read, for text with no early end of a line.

**Test.** `long_rows_and_rows_that_begin_like…` in `watch/tests/records.rs`, and the bug's script.
