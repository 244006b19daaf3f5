# sill7: part that was saved again cannot be retracted

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** If a part of a log is retracted after its gateway has saved the log again for a loss, reads exit with 3, and the version that they offer has the retracted rows.

**Cause.** It breaks P44. `Tracker::save_again_among` saves the log as one new object, which the id of the part does not cover. The fix of well4 looks only at earlier retractions.

**Fix.** One disk has the same bytes at the same offsets of a file, however often it saves them. So a reader cuts a retracted part's offsets out of whichever part of that disk has them (`Parts::saved_again`). The Python reader does the same.

**What stays.** Another card's copy is not cut, since its offsets may hold other rows. It makes a conflict or a warning.

**Test.** Its script in `testing/known/settled`.
