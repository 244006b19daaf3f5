# sedge5: A site called PM or AM moves the times by twelve hours

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `timestamp,site,level`, with the site `PM`, 08:00 is given as 20:00, and the column `site` vanishes, with exit 0 and no warning. That is so even if the times end in `Z` and some hours are above 12. With the site `AM`, noon becomes midnight and the afternoon is refused. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `has_halves` in `crates/rows/src/timing.rs` looks only at the next column's values. It heeds neither that column's heading nor the hours.

**Fix.** AM or PM belongs to the time if its heading says so. Otherwise no hour may be above 12, the time may have no zone of its own, and the column must have no heading or put the rows in order. If nothing decides, the hours stay as written, with a warning.

**Cost.** A site called PM whose first rows are all of the morning gets that warning.

**Tests.** `testing/known/settled/sedge5_site_code_pm_moves_times_by_twelve_hours.py` shows it, and `a_site_called_pm_moves_no_time` in `crates/rows/tests/plain.rs`.
