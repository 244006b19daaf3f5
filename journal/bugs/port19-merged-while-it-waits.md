# port19: a table that is merged while it waits is listed twice

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** A table waited behind a recording, and was appended to another file and deleted. Both were listed, with no warning.

**Cause.** `find_merges` looks only for a file that has parts of its own when it goes. `Matcher::departed` goes on to save one that has none yet.

That file was looked for once it was saved, but by then it had the stamp of its deletion, which was later than the other file's last change.

**Fix.** A dated file that is known to be deleted goes by its last write. Every byte is compared, as for any merge.

**Test.** `a_table_that_is_merged_while_it_awaits_its_turn_is_listed_once`. Its script is a race, which did not show the bug in two tries before the fix either.
