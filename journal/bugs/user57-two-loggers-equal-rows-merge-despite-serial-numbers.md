# user57: two loggers equal rows merge despite serial numbers

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Two gauges headed `SerialNumber:` silently share their equal rows.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/rows/src/head.rs:254`.

**A fix to try.** More spellings.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
