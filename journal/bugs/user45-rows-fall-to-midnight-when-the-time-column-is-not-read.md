# user45: rows fall to midnight when the time column is not read

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** If the first row's time is empty or `9:55:0`, every row falls to midnight. `--since …T12:00` silently omits them. Real USGS files show it.

**What it breaks.** P171.

**Cause, from reading that commit.** `crates/rows/src/clock.rs:87`; `parser.rs:331` never looks again.

**A fix to try.** Look again, or warn.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
