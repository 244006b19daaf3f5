# mill3: a follower misses a log that is packed between two looks

**Who found it.** A model that attacked the fix of hub5.

**How it showed.** `tail --follow` said only that a `.gz` file was not text, and never printed its rows.

**Cause.** `Feed::find_saved_again` unpacks only a file that was found after a stop.

**Not fixed.** Its script in `testing/known/bugs` is expected to fail.
