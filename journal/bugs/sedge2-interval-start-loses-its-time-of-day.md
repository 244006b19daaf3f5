# sedge2: Rows under `Date,Interval Start` lose their time of day

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `Date,Interval Start Time,Flow`, all of a day's rows are dated by the day alone, with exit 0 and no warning. The headings `Interval Start`, `Interval End Time` and `Time (interval end)` do the same. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `OTHER_HOURS` in `crates/rows/src/timing.rs` has `interval`, and `column_of_hours` drops such a column before it looks at the other words, or at the values. With no column of hours there is no remark either.

**Fix.** A column with `interval` is passed over only if its values never change, and its heading names no start or end. If days repeat and the hours beside them are passed over, there is a warning.

**Cost.** A file of one row takes a column called `Interval` for its time of day, as 2e17df333 did.

**Tests.** `testing/known/settled/sedge2_interval_start_loses_its_time_of_day.py` shows it, and `the_hours_beside_the_date_are_taken_or_told_of` in `crates/rows/tests/plain.rs`.
