# user59: pm in its own column is ignored

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** PM in its own cell is silently ignored.

**What it breaks.** P170.

**Cause.** AM and PM were looked for only in the time's own cell.

**Fix.** A column of them after the time is a part of the clock. In a table parted by blanks, the headings are spread over the time's pieces. [The design](../rows-by-evidence.md) has the options.

**Cost.** That column is no longer in the table.

**Tests.** `testing/known/settled/user59_pm_in_its_own_column_is_ignored.py`, and `names_count_before_neighbours_and_pm_may_stand_apart` in `crates/rows/tests/times.rs`.
