# user60: duration beside the date becomes the time

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A duration beside the date silently beats the column `Time`.

**What it breaks.** P170.

**Cause.** The first cell after the date that looked like a time of day was taken.

**Fix.** A heading that names the time counts before a neighbour. A duration, or the time of a day's maximum, is never the time of day. [The design](../rows-by-evidence.md) has the options.

**Cost.** A daily table with a column such as `Time of max` is now dated by its days.

**Tests.** `testing/known/settled/user60_duration_beside_the_date_becomes_the_time.py`, and `names_count_before_neighbours_and_pm_may_stand_apart` in `crates/rows/tests/times.rs`.
