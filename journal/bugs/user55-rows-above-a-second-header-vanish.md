# user55: rows above a second header vanish

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Twenty rows above a second header, with another column order, silently vanish.

**What it breaks.** P171.

**Cause, from reading that commit.** `crates/rows/src/head.rs:223,230`.

**A fix to try.** Dated lines under headings are rows.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
