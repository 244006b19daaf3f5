# user43: zeroed sector joins two rows into a false reading

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A zeroed sector joins two rows: a level of 1.10 reads as 127, and 17 rows vanish. Silent.

**What it breaks.** P170, P171.

**Cause, from reading that commit.** `crates/rows/src/lines.rs:167` deletes zeros.

**A fix to try.** Call a line with many inner zeros torn.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
