# user42: last is old after a clock reset

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After a clock reset, `--last 1` silently gives the old level.

**What it breaks.** ROWS.md.

**Cause.** `crates/table/src/scan.rs:361` warns only with a period.

**Fix.** `--last` exits 3 if a file has rows of a reset clock after the first row that it gives. It warns of a file that has only such rows, and `--gaps` calls their time `not_understood`.

**Cost.** The Grafana recipe fails while a clock is unset, where it showed an old level.

**Tests.** `testing/known/settled/user42_last_is_old_after_a_clock_reset.py`, `testing/known/settled/lens6_last_gives_an_old_reading_after_a_clock_is_reset.py`, and `the_last_row_is_in_doubt_while_a_clock_is_reset` in crates/table/tests/tables.rs.
