# lens1: rows after a gap are read under an old header

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `--last` and `--since` give a temperature of 19.5 as the level, with exit 0 and no warning. The alarm prints it, and never corrects it. With `--wide` it loses those rows for good.

**What it takes.** A log's new header is in a backlog that newer rows overtake.

**What it breaks.** P170, Q6, Q19.

**Cause.** `table/src/scan.rs:177` keeps the old header past a gap, and dates the trouble only up to the next row.

**Fix.** Rows from a gap to the next header are in doubt. While the gap may fill, a query that takes any of them exits 3, and a follower waits. With `--stale` it prints them at once, and again if the gap gives them other names. JSON lines are never in doubt, and a gap that is lost leaves only a warning.

**Cost.** By default the alarm hears of overtaking rows only once their file's backlog is in. [The design page](../shortcuts-equal-the-plain-answer.md) has the options.

**Tests.** `testing/known/settled/lens1_rows_after_a_gap_are_read_under_an_old_header.py`, and crates/table/tests/shortcuts, the seeded property test.
