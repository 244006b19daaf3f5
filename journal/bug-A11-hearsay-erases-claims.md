# A11: hearsay erased what dark archives had

**How it showed.** One `Stranded` with a run that was too long to keep ended `below_three` for an object that had no live copy.

**Cause.** `hear_of` let the new run displace those within it, and only then dropped it as malformed. Sixteen later runs could push the old
ones out too.

**Fix.** Malformed runs are dropped first, and hearsay that does not fit is left out, so no position is ever taken away. What the archive
told us itself is kept apart, and reads still go by that.

**Test.** `hearsay_takes_nothing_away_from_what_a_dark_archive_told_us`. With the malformed run let in, the claim is gone.

**Cost.** None.

**Attacked.** What is still open was reproduced on real processes, and is kept in `testing/known`.

**Still open.** Hearsay that a liar has made up still raises `below_three` until the dark archive returns or is removed, even if the liar
has been removed. To end that, it has to be kept and passed on under its teller's name.
