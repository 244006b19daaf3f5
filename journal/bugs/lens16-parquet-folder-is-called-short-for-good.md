# lens16: parquet folder is called short for good

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A whole Parquet folder exits 3 at each run.

**What it takes.** One run met a half-written gzip.

**What it breaks.** P108, Q18.

**Cause, from reading that commit.** `table/src/dataset.rs:253`.

**A fix to try.** Write the station again when a lacking file changes.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
