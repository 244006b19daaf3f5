# user67: first query fixes the decimal mark for good

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** An early query fixes the decimal mark, so a cached query gives `"1,002"` and a fresh one 1.002.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/table/src/scan.rs:150`.

**A fix to try.** Cache no head of few rows.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
