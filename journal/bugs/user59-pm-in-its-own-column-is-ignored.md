# user59: pm in its own column is ignored

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** PM in its own cell is silently ignored.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/clock.rs:133`.

**A fix to try.** Read the next cell.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
