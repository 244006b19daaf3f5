# user47: line of units that says utc becomes the header

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** ERDDAP's line of units, with `UTC`, silently replaces the headings.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/head.rs:237`.

**A fix to try.** Prefer the upper line.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
