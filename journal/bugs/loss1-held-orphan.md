# loss1: `--watch-delete` deleted an orphan that had been held

**Found by** a model that attacked the fixes for deltas.

**How it showed.** With no link, a corrected table was saved as a delta of one that was then retracted. `sync` exited 0, the file was deleted, and its name could not be read.

**Cause.** A held object's memo was only in memory, in a list that the search for orphans did not look at.

**Fix.** That search first takes in the memos of what has been let go, and a held delta leaves a stub on the card. That costs one small file, with no fsync.

**Test.** `rows_that_were_held_as_a_delta_of_a_retracted_file_are_sent_again_whole`.
