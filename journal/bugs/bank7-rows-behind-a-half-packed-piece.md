# bank7: rows behind a half-packed piece are lost in silence

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A log gained twenty rows while its first 13 MB were packed, and was begun again four seconds later. Those twenty were lost, with no alert.

**Cause.** In `watch/tracker/waiting.rs`, `begun_piece` offers the old piece again, so the new rows are not copied. `note_missed_turns` counts the file as copied if at most `SAMPLE_BYTES` follow the piece, though they are ended rows.

**At first only the alert was mended.** A cursor has one remnant, which began where the piece did and went stale when that was saved. So a queue of remnants seemed to be needed.

**Fix.** One copy will do, if it can grow at its end and be read from its middle. `tracker/copies.rs` adds each look's whole rows to it. When a piece is saved, the copy goes on from there, once the hashes show that it still leads from the saved bytes to its own end. Without that check, a row that was corrected meanwhile would leave a remnant that could never be read.

**Test.** `rows_behind_a_half_packed_piece_are_saved_once_though_their_log_is_begun_again`, `a_copy_of_rows_that_were_then_corrected_is_not_saved`, and two scripts in `testing/known/settled`.

**Cost.** A copy is hashed again after each piece of it is saved. If its log is begun again, up to 64 MiB are packed in one go, where it was 16.
