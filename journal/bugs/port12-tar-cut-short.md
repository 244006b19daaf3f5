# port12: a tar of text was cut at its last line

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** It could not be unpacked for an hour. Nor could a bright PGM picture.

**Cause.** Both passed for rows of text.

**Fix.** Both are known by their headers.

**Test.** Its script in `testing/known/settled`, which failed before.
