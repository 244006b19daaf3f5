# sedge2: Rows under `Date,Interval Start` lose their time of day

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `Date,Interval Start Time,Flow`, all of a day's rows are dated by the day alone, with exit 0 and no warning. The headings `Interval Start`, `Interval End Time` and `Time (interval end)` do the same. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `OTHER_HOURS` in `crates/rows/src/timing.rs` has `interval`, and `column_of_hours` drops such a column before it looks at the other words, or at the values. With no column of hours there is no remark either.

**A fix to try.** Keep a column whose heading also has `start`, `end` or `time`, or whose values rise within each day. Warn whenever days repeat and a column of hours was passed over.
