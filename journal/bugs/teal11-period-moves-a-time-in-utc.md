# teal11: A column `period` moves a time in UTC by twelve hours

**Who found it.** The model tester `teal`, as a lead that was seen in one play.

**How it showed.** Under the heading `period` or `time_of_day`, a column of AM and PM moved `08:00:00Z` to 20:00 in silence, and `20:00:00Z,AM` was refused. `2e17df333` kept the column and the time.

**Cause.** `halves_belong` in `crates/rows/src/timing.rs` believed the heading before it looked at the times.

**Fix.** Times that have an offset of their own never take a half from the next column.

**Cost.** Beside a time of 24 hours with no offset, such a column is still taken for part of the time, and is not shown. A morning's rows could not tell, and a short file must be read as a long one is.

**Tests.** `a_time_with_its_own_offset_takes_no_half_from_beside_it` in crates/rows/tests/plain.rs. What is left is shown by `testing/known/bugs/teal11_period_vanishes_beside_a_time_of_24_hours.py`.
