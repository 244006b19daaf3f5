# user68: gap hides beside a longer one

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--gaps` hides a two-day gap before a longer last one.

**What it breaks.** ROWS.md.

**Cause.** `crates/table/src/gaps.rs:75`.

**Fix.** A side with one step is no interval, if the other side has more.

**Cost.** None.

**Tests.** `testing/known/settled/user68_gap_hides_beside_a_longer_one.py`, and `a_gap_is_listed_beside_a_lone_row_and_beside_a_longer_gap` in crates/table/tests/tables.rs.
