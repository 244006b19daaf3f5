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

**Still open.** A key log that is cut short has the index made again, and no note of that outlives the command, so a later `verify` says
"Intact". So it does for a shortened segment whose index is lost too, where nothing is left to say how long it was.
