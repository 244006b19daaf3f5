# user56: first row with a two line note vanishes

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A first row with a two-line note silently vanishes.

**What it breaks.** P171.

**Cause, from reading that commit.** `crates/rows/src/head.rs:53,129`.

**A fix to try.** End the header at an open quote.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
