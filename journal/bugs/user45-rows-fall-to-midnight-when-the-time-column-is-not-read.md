# user45: rows fall to midnight when the time column is not read

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** If the first row's time is empty or `9:55:0`, every row falls to midnight. `--since …T12:00` silently omits them. Real USGS files show it.

**What it breaks.** P171.

**Cause.** The first row alone chose the column of the time of day, and nothing looked again.

**Fix.** The first 24 rows choose it, and a later row that fills the column has them chosen again. `9:5:0` is read. A row that still gets no time of day is dated by its day, with a warning that any period which touches that day shows. [The design](../rows-by-evidence.md) has the options.

**Cost.** A row with an empty time of day, which was refused, now comes as a day.

**Tests.** `testing/known/settled/user45_rows_fall_to_midnight_when_the_time_column_is_not_read.py`, and `an_odd_first_row_does_not_put_the_others_at_midnight` in `crates/rows/tests/times.rs`.
