# lim19: a gateway's start misses a removal

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A gateway's start trusts the seats alone, so it misses an unannounced removal, and an announced one after a thief's changes, a leaked retired key, or a holder beyond the first 64. It takes a thief or a liar.

**What it breaks.** B7 B15 P78.

**A fix to try.** Dial everyone after an unclean start, and finish before any seal leaves.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim19_start_misses_a_removal_at_a_slow_archive_that_is_cut_off.py) shows the unannounced removal, at an archive that answers three seconds late. The announced ones were not played.
