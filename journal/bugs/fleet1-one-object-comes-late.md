# fleet1: an archive went without one object for nine minutes

This page is also for tally3.

**Who found it.** A recorded run of 420 gateways, 30 archives and 8 laptops on real packets, with seed 91007, at `fc9f8a63`. The model tester `tally` showed it with a script at `2e17df333`.

**How it showed.** Once all cuts were mended, four archives lacked one object that the others had, for four to nine minutes, with no alert (P19). In the script, an archive begins to fetch 17.5 MB from a line of 16 kB/s, and stays with it beside four fast archives.

**Cause.** Nobody else was asked for up to 277 s. After that, another copy was declined for as long as the slow one gave 4 kB/s. Both rules were made against hostile archives, and neither asked whether another source would be quicker.

**Fix.** After 15 s, an archive leaves a source that would need more than another minute, if a prompt archive that is not thin has the object too. It resumes there from what has come. It cannot tell beforehand whether the slowness is its own, so it moves twice at most, and then the old rules hold.

**What lost.** Comparing the rate with our own line's. The gauge of that falls to whatever the slow source gives.

**What it leaves.** Three slow sources in a row, and laptops that keep everything, are as before.

**Cost.** On a thin line of our own, what was in flight at each of two moves comes twice.

**Tests.** `testing/known/settled/tally3_archive_stays_with_a_slow_source.py`, and `an_archive_leaves_a_source_that_has_become_slow_and_resumes_at_a_fast_one` in `testing/sim/src/long_copies.rs`.

**A second run,** with seed 92007 at `5d42ecbb`, converged in time. In it, five waits of three gateways timed out during the faults, where the judge saw no cause. The host's load was over 50, and those were not traced.
