# rush3: an undated log that is replaced by its copy is listed twice

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. An undated log that has grown in place is replaced by a faithful copy of itself, as `sed -i` or an editor does, and then grows on. `get -r` gives 95 rows for 50, with exit 0 and a warning. It breaks P58. It showed in 2 plays of 2. `2e17df333` does not have it (0 of 2), nor has the control (0 of 2). The page of lim3 names it as a cost, but the section on watched folders in docs/KNOWN-LIMITS.md does not.

**Cause.** `is_begun_again` in `matching/checking.rs` takes any other inode for another log, however many distinct rows the two share.

**Fix.** Another file under an undated log's name is taken for a new log only if its readings could recur. If the last numbers of the saved rows both rise and fall, the same bytes are a copy. Undoing the fix of lim3 would have traded a repeat that warns for a day that is lost in silence.

**Cost.** An undated log whose last number never falls, or never rises, is still listed twice once it is replaced by its copy, with a warning. One whose last column repeats the same cycle each day is taken for the last, as `2e17df333` took it.

**Test.** `testing/known/settled/rush3_undated_log_that_is_replaced_by_its_copy_is_listed_twice.py`, and `an_undated_log_whose_readings_vary_goes_on_in_its_copy`.
