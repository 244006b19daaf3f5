# user49: gaps is empty for a station that died after one row

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--gaps` lists nothing for a week with exactly one row.

**What it breaks.** ROWS.md.

**Cause.** `crates/table/src/gaps.rs:72,101`.

**Fix.** The time before and after a lone row is listed, with no count of missing rows.

**Cost.** None.

**Tests.** `testing/known/settled/user49_gaps_is_empty_for_a_station_that_died_after_one_row.py`, and `a_gap_is_listed_beside_a_lone_row_and_beside_a_longer_gap` in crates/table/tests/tables.rs.
