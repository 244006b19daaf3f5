# K7: a whole last row was dropped at a truncation, in silence

**Who found it.** A model that replayed the recorded limits.

**How it showed.** A row with no ending was in no file, and nothing said so.

**Cause.** It is saved only if it seems whole, and nothing told of the others.

**Fix.** If such a line has all its words, the gateway raises `watch_unsaved` for a day. To save it would give half a number for a reading. A restart ends the alert.

**Test.** `a_last_row_with_no_ending_is_saved_though_it_is_truncated_away_and_half_a_row_is_not`, and the script.
