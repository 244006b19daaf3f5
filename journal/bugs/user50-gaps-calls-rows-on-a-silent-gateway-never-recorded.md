# user50: gaps calls rows on a silent gateway never recorded

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** With `--until`, rows on an unreachable gateway are called `never_recorded`.

**What it breaks.** ROWS.md: `unheard`.

**Cause.** `crates/table/src/gaps.rs:111`.

**Fix.** A last gap is `unheard` unless the station has a later row, in the period or not.

**Cost.** None.

**Tests.** `testing/known/settled/user50_gaps_calls_rows_on_a_silent_gateway_never_recorded.py`, `testing/known/settled/lens7_gaps_calls_rows_that_wait_on_a_gateway_never_recorded.py`, and `a_gap_is_listed_beside_a_lone_row_and_beside_a_longer_gap` in crates/table/tests/tables.rs.
