# user44: heading with two zones puts summer an hour out

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** HOBO's heading `Date-Time (EST/EDT)` puts summer an hour out, even with `--zone`. Silent.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/time.rs:208` takes the first zone.

**A fix to try.** Two zones are none.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
