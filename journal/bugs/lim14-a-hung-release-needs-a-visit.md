# lim14: a hung release needs a visit

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A release that hangs before its first call, or damage to both slots, needs a visit; one that passes and then crashes saves nothing; a stop misses a program that cannot call. It takes an ordinary fault.

**What it breaks.** P151 P154 P155.

**A fix to try.** Add a watchdog.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim14_proved_release_that_hangs_keeps_its_fix_out.py) shows a proved release that hangs, for 40 s. The other cases were not played.
