# W29: `verify` called a shortened segment intact

**How it showed.** A finished segment lost its second half while its archive was stopped. `verify` said "Intact", and there was no
alert.

**Cause.** The start saw it, took the batches off the shelves, and only logged that.

**Fix.** Those batches are noted in the index (`store/lost.rs`), so that the finding outlives whichever command made it. Until
their positions are listed again, each scrub counts them as damage, and `damaged` stands. Other machines than archives report them
once. A missing segment is no damage in a store that drops segments.

**Test.** `verify_counts_what_a_shortened_segment_has_lost_until_that_is_fetched_again` found no alert.

**Cost.** The index has a new kind of row.

**Attacked.** A segment that lost only its last byte left its batch listed without bodies, which passed for back, and `verify` said
"Intact". An archive now has to hold the batch again. `verify_counts_a_batch_whose_bodies_alone_were_cut_off` found no alert before. An
emptied or missing segment was found, and so was each cut of a large file.

**The rest.** `verify` still said "Intact" if a key log was cut short, if the index was lost with the segment, or if the archive had been killed
before its index had those batches. `recover read` exited 0 in the last two cases. The index was the only witness, and it lags and is thrown
away. An archive now notes every position that it has held in `data/held` (`store/held.rs`), after a commit's other fsyncs and before its
receipts. It drops nothing, so what is noted and not held is damage, whatever became of it: for `verify`, `damaged` and `recover read`.
`write-off` ends the alert for what cannot be had again.
`an_archive_knows_what_it_signed_for_whatever_it_has_lost_with_that` tries five harms after a kill, and without this failed at the first.
`recover_read_finds_any_batch_that_has_rotted_and_writes_the_rest` cut an acknowledged batch short to stand for a crash, and expected 0. It now
expects 3 for that, and 0 once the note is as a crash would have left it.

**Cost of that.** One more write and fsync in each of an archive's commits that stores something, and a new folder. If the note cannot be
written, as on a full disk, the commit goes on and the next tries again. A folder has no such note until this build has opened it.

**Attacked again,** for a false `damaged`. An archive was killed twelve times as it took objects, had its whole folder put back from an image, and ran once with `held` out of reach.
None of that raised one.
