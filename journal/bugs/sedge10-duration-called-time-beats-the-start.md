# sedge10: A duration that is headed `Time` beats the start that stands beside the date

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `Date,Start,End,Time,Volume`, where `Time` is how long a pump ran, each run is dated some twenty minutes after midnight, and the duration vanishes, with exit 0. There is a warning only if two durations are equal. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `column_of_hours` in `crates/rows/src/timing.rs` ranks a column called `Time` above the date's neighbour, and never calls two columns of hours rivals.

**A fix to try.** Warn if the neighbour also has times of day, and prefer the column that rises within each day.
