# K54: two failures under wine

**Who found it.** Runs of the Windows program under wine, on an overloaded host. A model that listed the recorded limits of `3246982c` gave it an id.

**How it showed.** The demo exited with 1 once. A node once logged that it had stopped, and then did not exit with 0. Neither test printed why.

**Cause.** It is not known. [Other machines](../platforms.md#windows) has a guess, and the repeats that did not show it.

**Not fixed,** and it has no test.
