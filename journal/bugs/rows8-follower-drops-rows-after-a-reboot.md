# rows8: a follower dropped the rows of a logger whose clock began again

**Who found it.** A model that attacked the fixes.

**How it showed.** A logger with no clock battery began its log again at each boot. The follower printed 110 rows of 200.

**Cause.** The fix for [W212](W212-copies-of-copies.md) took a dated row at the same offset for another card's copy.

**Fix.** It went with that of [desk1](desk1-follower-drops-new-readings.md).

**Test.** The script in `testing/known/settled`, which failed before.
