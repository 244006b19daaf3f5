# wire9: a log that a spreadsheet saved again was listed twice in silence

**How it showed.** A model that tested files as loggers really write them found it. Only its line endings had changed. Both files were listed, with no warning.

**Cause.** Readers compared first rows with their endings and separators.

**Fix.** They compare the fields alone, and so warn. Both files stay, since the first had grown.

**Test.** `rows_are_shared_whatever_their_separators_and_endings`.
