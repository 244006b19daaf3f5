# user71: rows of a reset unix clock are refused

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Rows of a reset Unix clock are refused.

**What it breaks.** ROWS.md: "always comes".

**Cause, from reading that commit.** `crates/rows/src/time.rs:160`.

**A fix to try.** Accept shorter counts once the column is known.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
