# A11: hearsay erased what dark archives had

**How it showed.** One `Stranded` with a run that was too long to keep ended `below_three` for an object that had no live copy.

**Cause.** `hear_of` let the new run displace those within it, and only then dropped it as malformed. Sixteen later runs could push the old
ones out too.

**Fix.** Malformed runs are dropped first, and hearsay that does not fit is left out, so no position is ever taken away. What the archive
told us itself is kept apart, and reads still go by that.

**Test.** `hearsay_takes_nothing_away_from_what_a_dark_archive_told_us`. With the malformed run let in, the claim is gone.

**Cost.** None.

**Attacked.** What is still open was reproduced on real processes, and is kept in `testing/known`.

## Hearsay outlived its teller

**How it showed.** Hearsay that a liar had made up raised `below_three` until the dark archive returned or was removed, even after the liar's removal.

**Cause.** It was merged into the dark archive's list, and saved and passed on as the hearer's own word.

**Fix.** Each piece is kept under the names of its sender and of the witness that the sender names. When either is out, the list is made again from what is left. What came from a witness is passed on under that witness's name.
What came at second hand goes no further, so a liar gains nothing by naming an honest witness.

**Test.** `hearsay_is_passed_on_and_outlasts_a_restart_and_ends_everywhere_with_its_tellers_removal` fails if nothing is taken back.

**Cost.** `Stranded` gains a trailing field, and archives keep one more file, `data/files/hearsay`. A node learns of a dark archive's objects only through at most two others. An earlier build still passes hearsay on as its own, and so does one that had saved some before its upgrade.

**Attacked again.** On real processes, a liar named an honest archive as its witness. One hearer was then killed and restarted, and another was off during the liar's removal. No archive or laptop had `below_three` 40 s later.
