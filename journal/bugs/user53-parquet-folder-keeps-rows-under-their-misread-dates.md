# user53: parquet folder keeps rows under their misread dates

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** When that order is corrected, `-o FOLDER/` keeps the misdated rows too: 20 for 14.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/table/src/dataset.rs:149` ignores orders.

**A fix to try.** Keep orders in its state.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
