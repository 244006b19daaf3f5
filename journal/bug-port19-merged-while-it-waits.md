# port19: a table that is merged while it waits is listed twice

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** A table waited behind a recording, and was appended to another file and deleted. Both were listed, with no warning.

**Cause.** `find_merges` looks only for a file that has parts of its own when it goes. `Matcher::departed` goes on to save one that has none yet.

**Not fixed.** Its script in `testing/known/bugs` is expected to fail.
