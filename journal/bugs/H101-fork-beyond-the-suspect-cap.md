# H101: an archive waited for ever for batches that its own cap kept out

**How it showed.** A reviewer of [H79](H79-suspect-cap-stops-a-refill.md)'s fix suspected it, and two tests of the follower showed it. It was not played on real processes.

**Cause.** An archive that is not whole waited for every gap in a run whose end two others claim. But beyond the cap it declined a batch that overlapped another branch, and one that only one archive claims.

**Fix.** One rule serves both sides (`Claims::has_attested_gap`). It takes any batch that fills a position which enough others claim, and it waits only for such positions.

**Test.** `the_cap_does_not_keep_out_a_fork_that_an_archive_needs_to_become_whole` and `nor_does_it_wait_for_what_the_cap_keeps_out_because_two_claim_the_end_of_its_run` failed without the fix.

**Cost.** None in room: a position lets one batch past the cap, as before. A suspect branch that lies wholly beside another is still neither taken beyond the cap on two claims, nor waited for.

**Attacked.** In one run, an emptied archive refilled all of a distrusted, forked log of 1.3 GB.
