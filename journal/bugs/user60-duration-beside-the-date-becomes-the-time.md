# user60: duration beside the date becomes the time

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A duration beside the date silently beats the column `Time`.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/clock.rs:84`.

**A fix to try.** Names before neighbours.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
