# user62: midnight written as a date loses its zone

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** R's bare midnight loses its heading's zone: five hours early with `--zone UTC`.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/time.rs:175`.

**A fix to try.** Give days the zone too.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
