# user64: hour of the nineties is read as 2033

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `1997070100` silently becomes 2033.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/time.rs:160`.

**A fix to try.** Try yyyymmddhh, or warn.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
