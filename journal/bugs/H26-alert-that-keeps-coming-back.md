# H26: an alert that keeps coming back is never told

**How it showed.** A disk was full for most of the time, with a moment of room now and then, and no message came.

**Cause.** Each end of the alert made the monitor forget when it had first changed.

**Fix.** That is remembered until the alert has stayed as it was told for one whole wait. Its end is told only once it has stayed away.

**Test.** `an_alert_that_keeps_coming_back_is_told_once_and_so_is_its_end`, which fails without the fix. `an_alert_that_passes_in_a_moment_is_not_told` asserted this very bug, with gaps shorter than the wait. Its gaps are now longer than that.

**Cost.** None.

**Attacked.** On real processes, an alert that had been told ended and came back six times, each within the wait. No message came until it stayed away, and then one. A return that lasts
less than the three seconds between looks can be missed.
