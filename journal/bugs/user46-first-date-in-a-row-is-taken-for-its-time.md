# user46: first date in a row is taken for its time

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `cal_date` before `timestamp` becomes every row's time. `--since` is silently empty.

**What it breaks.** P170, P171.

**Cause, from reading that commit.** `crates/rows/src/clock.rs:72`.

**A fix to try.** Prefer a heading that names only a time.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
