# K43: overloaded archives stood still, or closed each other's connections

**Who found it.** Runs on overloaded hosts, of older builds. This page is also for K42.

**How it showed.** See [the national storm](national-storm.md#wrong-guesses) and [the state of the tests](state-of-the-tests.md). A later attempt started twenty archives at once on one core, ten of them emptied, and let each run for 0.3 s in every 1 to 4. A `put --wait` took 132 s, and all were whole after 154. That is one run, and it showed neither fault.

**Cause.** It is not traced. Nothing has been changed about crossed dials.

**Not fixed.** It may need the lists of hundreds of producers, which that attempt did not have.

**Test.** It has none, since it could not be shown.
