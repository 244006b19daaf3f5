# lens14: interrupted run leaves retracted rows in a parquet folder

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A retracted row stays in a Parquet folder for good, with exit 0.

**What it takes.** The run that wrote it was killed.

**What it breaks.** P44, Q18.

**Cause, from reading that commit.** `table/src/dataset.rs:116` writes months before noting that.

**A fix to try.** First mark those stations as unfinished.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
