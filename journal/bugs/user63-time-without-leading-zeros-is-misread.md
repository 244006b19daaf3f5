# user63: time without leading zeros is misread

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** In hhmmss with no leading zeros, `1500` silently becomes 15:00.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/time.rs:194`.

**A fix to try.** One width for a column.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
