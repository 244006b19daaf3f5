# lens3: offline run empties a parquet folder for good

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A Parquet folder's months are deleted, and no later run writes them again: 56 of 1,520 rows remain.

**What it takes.** One `-o FOLDER/ --stale` with no link.

**What it breaks.** Q18, B14.

**Cause, from reading that commit.** `table/src/dataset.rs:106,118` records unfetched files as written.

**A fix to try.** Never record or delete for a failed fetch.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
