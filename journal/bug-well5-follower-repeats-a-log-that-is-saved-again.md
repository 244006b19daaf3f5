# well5: follower repeats a log that is saved again

**Who found it.** A model that attacked the fix of left26.

**How it showed.** A follower printed 158,931 rows of a log that had 79,466.

**Cause.** `Tracker::save_again_among` starts the file over, and the follower does not take the copy for rows that it has printed.

**Not fixed, and not tried.** It came with the saving again that left26 added, which was kept: without it those rows are lost for good. The follower would have to know the copy for the log that it replaces.

**Test.** Its script in `testing/known/bugs`.
