# mill3: a follower misses a log that is packed between two looks

**Who found it.** A model that attacked the fix of hub5.

**How it showed.** `tail --follow` said only that a `.gz` file was not text, and never printed its rows.

**Cause, fix and cost.** They are those of [hub5](hub5-log-packed-unseen.md).

**Test.** Its script in `testing/known/settled`.
