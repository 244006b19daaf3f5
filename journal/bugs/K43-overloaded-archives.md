# K43: overloaded archives stood still, or closed each other's connections

**Who found it.** Runs on overloaded hosts, of older builds. This page is also for K42.

**How it showed.** See [the national storm](../national-storm.md#wrong-guesses) and [the state of the tests](../state-of-the-tests.md). A later attempt started twenty archives at once on one core, ten of them emptied, and let each run for 0.3 s in every 1 to 4. A `put --wait` took 132 s, and all were whole after 154. That is one run, and it showed neither fault.

**Cause of K43.** Two dials counted as crossed only within two seconds. If a message takes longer, each archive takes the other's dial for a newer one and closes its own, so both are lost, and both dial again in step. Starving archives of processors never showed it. A proxy that delays every message by 2.5 s does.

**Partly fixed.** They have also crossed if the peer's greeting has yet to come on the first. Three archives made 70 dials in 30 s and 62 in the next 45 before, and 32 and 4 after. That is one run each. Why four were left is not traced.

**Test.** `a_dial_crosses_one_that_is_not_yet_greeted_however_late_and_replaces_one_that_is`, and K43's script, which is still expected to fail.

**K42 is not fixed,** and has no test, since it could not be shown. It may have been K43, or may need the lists of hundreds of producers.
