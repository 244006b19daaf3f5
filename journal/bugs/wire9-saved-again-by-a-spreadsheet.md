# wire9: a log that a spreadsheet saved again was listed twice in silence

**How it showed.** A model that tested files as loggers really write them found it. Only its line endings had changed. Both files were listed, with no warning.

**Cause.** Readers compared first rows with their endings and separators.

**Fix.** They compare the fields alone, and so warn. Both files stay, since the first had grown.

**Test.** `rows_are_shared_whatever_their_separators_and_endings`.

## Later

**Fix.** Now [a file is known by its records](../records-not-bytes.md). A file that begins with every row of the last, whatever its separators, quotes and endings, is its next version for sure.

**Test.** `a_log_that_is_saved_again_with_other_separators_is_a_new_version_only_if_it_has_every_row`.
