# lens18: followers lose rows that equalled retracted ones

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `tail --follow` and `rows --follow` never print such rows, even after `--undo`.

**What it takes.** As lens10, while they follow.

**What it breaks.** Q172, Q173, Q19.

**Cause, from reading that commit.** `cli/src/commands/tail/follow.rs:370` and `table/src/session.rs:229` count left-out rows as given.

**A fix to try.** Note them as owed.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
