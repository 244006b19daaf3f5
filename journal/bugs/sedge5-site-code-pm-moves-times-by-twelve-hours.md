# sedge5: A site called PM or AM moves the times by twelve hours

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `timestamp,site,level`, with the site `PM`, 08:00 is given as 20:00, and the column `site` vanishes, with exit 0 and no warning. That is so even if the times end in `Z` and some hours are above 12. With the site `AM`, noon becomes midnight and the afternoon is refused. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `has_halves` in `crates/rows/src/timing.rs` looks only at the next column's values. It heeds neither that column's heading nor the hours.

**A fix to try.** Take no such column if an hour is 0 or above 12, if the time has its own zone, or if the column has a heading that does not speak of AM, PM or the time.
