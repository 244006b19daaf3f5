# wire8: a log that was compressed, and emptied some seconds later, was listed twice in silence

**How it showed.** A model that tested files as loggers really write them found it. A script paused between `gzip -c` and the truncation, and each rotation doubled its rows.

**Cause.** A compressed file was compared with a log only while nothing of it was saved.

**Fix.** A log that has just gone is also compared with the saved copies that are no older. Both stay listed, and reads warn of that.

**Test.** `a_log_that_is_emptied_after_its_compressed_copy_was_saved_names_that_for_readers_to_warn_of`.

## Later

**Fix.** If the log grew, and the copy is no older, the copy is merged into the log. The other way round was as easy, but a row that was retracted from the log would have come back unseen in the copy.

**Test.** `a_log_that_is_emptied_after_its_compressed_copy_was_saved_is_listed_once` replaces the test above.
