# user46: first date in a row is taken for its time

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `cal_date` before `timestamp` becomes every row's time. `--since` is silently empty.

**What it breaks.** P170, P171.

**Cause.** The first cell of the first row that had a date was the time.

**Fix.** Every column with dates is a reading. Headings rank them, and one that stands still loses to one that moves on. If the best two are over a day apart, the rows are refused, with both names, and `--time` chooses. If they are nearer, and not one clock in two zones, the first is used, with a warning. [The design](../rows-by-evidence.md) has the options.

**Cost.** A table with two equally likely dates needs `--time`.

**Tests.** `testing/known/settled/user46_first_date_in_a_row_is_taken_for_its_time.py`, and `headings_choose_among_dates_and_a_tie_is_refused` in `crates/rows/tests/times.rs`.
