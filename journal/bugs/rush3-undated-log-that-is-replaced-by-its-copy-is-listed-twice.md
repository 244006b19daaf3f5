# rush3: an undated log that is replaced by its copy is listed twice

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. An undated log that has grown in place is replaced by a faithful copy of itself, as `sed -i` or an editor does, and then grows on. `get -r` gives 95 rows for 50, with exit 0 and a warning. It breaks P58. It showed in 2 plays of 2. `2e17df333` does not have it (0 of 2), nor has the control (0 of 2). The page of lim3 names it as a cost, but the section on watched folders in docs/KNOWN-LIMITS.md does not.

**Cause.** `is_begun_again` in `matching/checking.rs` takes any other inode for another log, however many distinct rows the two share.

**What was tried.** Another file was taken for a copy if the last numbers of the saved rows both rose and fell. That lost readings in silence, which is [vole2](vole2-a-dry-day-is-dropped-if-minutes-are-the-last-number.md), so it was undone: a repeat that warns is the lesser harm. The code is in `experiments/closing-lines-and-varying-readings.patch`.

**Test.** `testing/known/bugs/rush3_*.py`, which is expected to fail.
