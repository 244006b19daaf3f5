# lens18: followers lose rows that equalled retracted ones

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `tail --follow` and `rows --follow` never print such rows, even after `--undo`.

**What it takes.** As lens10, while they follow.

**What it breaks.** Q172, Q173, Q19.

**Cause.** `cli/src/commands/tail/follow.rs:370` and `table/src/session.rs:229` count left-out rows as given.

**Fix.** Logs that have grown side by side no longer take each other's rows, as in [lens10](lens10-retracting-one-gauge-takes-the-rows-of-another.md). For `tail` that holds within one pattern too. `rows --follow` notes each row that it leaves out as owed, and looks again whenever what is retracted changes.

**Cost.** `tail --follow` does not note them. If it follows only a true copy, and the retraction of the original is undone, the rows that it left out with a warning never come.

**Tests.** `testing/known/settled/lens18_followers_lose_rows_that_equalled_retracted_ones.py`, and crates/table/tests/shortcuts, the seeded property test.
`testing/known/bugs/lens18_tail_of_a_copy_never_prints_rows_after_an_undo.py` shows what is left.
