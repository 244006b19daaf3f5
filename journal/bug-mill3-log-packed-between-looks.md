# mill3: a follower missed a log that was compressed between two looks

**Found by** a model that attacked the first fix of hub5.

**How it showed.** The follower called the `.gz` file not text, and printed none of its rows.

**Cause, fix and cost.** They are those of [hub5](bug-hub5-log-packed-unseen.md).

**Test.** Its script in `testing/known/settled`.
