# bank7: rows behind a half-packed piece are lost in silence

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A log gained twenty rows while its first 13 MB were packed, and was begun again four seconds later. Those twenty were lost, with no alert.

**Cause.** In `watch/tracker/waiting.rs`, `begun_piece` offers the old piece again, so the new rows are not copied. `note_missed_turns` counts the file as copied if at most `SAMPLE_BYTES` follow the piece, though they are ended rows.

**Not fixed.** Extend the copy to the last ended row at each look. At least, excuse those bytes only if they have no line ending.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
