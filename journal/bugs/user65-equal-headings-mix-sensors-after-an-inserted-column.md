# user65: equal headings mix sensors after an inserted column

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After an inserted column, `Temp_4` silently mixes two sensors.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/layout.rs:89`.

**A fix to try.** Number by occurrence.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
