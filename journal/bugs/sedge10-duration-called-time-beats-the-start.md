# sedge10: A duration that is headed `Time` beats the start that stands beside the date

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `Date,Start,End,Time,Volume`, where `Time` is how long a pump ran, each run is dated some twenty minutes after midnight, and the duration vanishes, with exit 0. There is a warning only if two durations are equal. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `column_of_hours` in `crates/rows/src/timing.rs` ranks a column called `Time` above the date's neighbour, and never calls two columns of hours rivals.

**Fix.** Hours that follow the date and name a start count before a column called `Time`. Any other hours that follow the date and are passed over are told of, unless their heading calls them a duration.

**Cost.** `Date,Pumped,Time` now gives a warning, which `--time Time` ends.

**Tests.** `testing/known/settled/sedge10_duration_called_time_beats_the_start.py` shows it, and `the_hours_beside_the_date_are_taken_or_told_of` in `crates/rows/tests/plain.rs`.
