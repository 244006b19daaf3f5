# quay11: Python missed a log that was rotated after its first opening

**Found by** a model that tested the newest fixes.

**How it showed.** DuckDB opened a log for its columns, the log was rotated, and the query gave 2 rows of 102.

**Cause.** A name was taken off its listing when it was first opened.

**Fix.** It stays until the listing lapses, and each opening is compared with the last.

**Test.** Its script in `testing/known/settled`.

**Cost.** A program that lists once and then polls one name gets one `NotWhole` at each rotation to a name that its pattern matches. A first look at the columns and a poll are the same calls.
