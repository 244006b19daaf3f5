# bank7: rows behind a half-packed piece are lost in silence

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A log gained twenty rows while its first 13 MB were packed, and was begun again four seconds later. Those twenty were lost, with no alert.

**Cause.** In `watch/tracker/waiting.rs`, `begun_piece` offers the old piece again, so the new rows are not copied. `note_missed_turns` counts the file as copied if at most `SAMPLE_BYTES` follow the piece, though they are ended rows.

**Only the alert is mended.** Each look notes whether the bytes behind the piece have a line ending, and `watch_unsaved` is raised if the log is then begun again.

**The rows are still lost.** The copy could be extended at each look. But a cursor has one remnant, which begins where the piece does. It goes stale when the piece is saved, so the rows behind would then be lost in silence.
A whole fix needs a queue of remnants, which would end [left2](bug-left2-large-table-lost-in-waiting.md) too.

**Test.** Its script in `testing/known/bugs` is expected to fail. The one in `settled` requires the rows or the alert.
