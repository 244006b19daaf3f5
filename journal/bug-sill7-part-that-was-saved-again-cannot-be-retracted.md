# sill7: part that was saved again cannot be retracted

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** If a part of a log is retracted after its gateway has saved the log again for a loss, reads exit with 3, and the version that they offer has the retracted rows.

**Cause.** It breaks P44. `Tracker::save_again_among` saves the log as one new object, which the id of the part does not cover. The fix of well4 looks only at earlier retractions.

**Not fixed.** `retract` could at least name the later copy.

**Test.** Its script in `testing/known/bugs`.
