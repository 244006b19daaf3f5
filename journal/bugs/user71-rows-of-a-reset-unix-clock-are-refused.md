# user71: rows of a reset unix clock are refused

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Rows of a reset Unix clock are refused.

**What it breaks.** ROWS.md: "always comes".

**Cause.** A count since 1970 was known by its number of digits, cell by cell.

**Fix.** The column has one unit, and a shorter count is an earlier time in it. [The design](../rows-by-evidence.md) has the options.

**Cost.** None is known.

**Tests.** `testing/known/settled/user71_rows_of_a_reset_unix_clock_are_refused.py`, and `a_count_since_1970_may_begin_again` in `crates/rows/tests/times.rs`.
