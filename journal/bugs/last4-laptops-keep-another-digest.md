# last4: running laptops kept another digest than the archives

This page is also for tally2.

**Who found it.** [A recorded run](../last-check-of-0.2.0.md) with seed 72018, at `07637784`. The model tester `tally` traced it at `2e17df333`.

**How it showed.** Once the faults had ended, two running laptops each had another `objects.digest` than the archives, through nine minutes of syncs, with no alert (P21). One counted 2,733 objects of 2,736. A restart ended it.
It takes a forked log, and a short cut between the laptop and each archive. Restarting the archives in turn does it too.

**Cause.** A laptop that counts by runs must be told which overlaps are forks. While it could not dial an archive, it had that one's list through another. Every whole list erased the overlaps, and a relayed one brings none. When the link came back the digests matched, so nothing was sent.

**Fix.** Overlaps follow from the runs, so they are now kept for as long as those runs are. And an archive answers `Follow` with the runs that have overlaps even if the digest matches, since those may have changed during the cut.

A list that comes again also marked every producer in it as changed. It no longer does, which was a part of [crest1](crest1-mesh-collapses-and-stays-so.md)'s cost.

**Cost.** One entry for each forked log, at each connection.

**Tests.** `testing/known/settled/tally2_laptop_forgets_a_fork_and_keeps_another_digest.py`, and `a_list_that_comes_again_changes_nothing_and_keeps_what_was_told_of_its_forks` in `follower/tests/overload.rs`.
