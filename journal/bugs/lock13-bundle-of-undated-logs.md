# lock13: a follower printed a bundle of undated logs again

Status: replaced by [Following by the table](../following-by-the-table.md)

**Found by** a model that attacked the fix of [lock7](lock7-compressed-log-that-begins-alike.md). It was a regression.

**How it showed.** The rows of `cat a.csv b.csv | gzip` came twice.

**Cause.** A stretch with no date counted only if it alone was all of the text.

**Fix.** Such stretches count if together they are all of it.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.

**Expected to fail.** [A script](../../testing/known/bugs/lock13_follower_repeats_undated_rows_of_a_backup.py) demands that no row comes twice, and all 400 do.
