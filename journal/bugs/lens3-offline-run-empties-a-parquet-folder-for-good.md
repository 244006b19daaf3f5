# lens3: offline run empties a parquet folder for good

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A Parquet folder's months are deleted, and no later run writes them again: 56 of 1,520 rows remain.

**What it takes.** One `-o FOLDER/ --stale` with no link.

**What it breaks.** Q18, B14.

**Cause.** `table/src/dataset.rs:106,118` records unfetched files as written.

**Fix.** A station keeps its months unless every file that they were made from could be read and listed. A file that failed is never noted as written. The folder's state names the version of the rules, so one that `2e17df333` wrote is written again once.

**Cost.** With `--stale`, a station whose old file has rotted for good stays as it was, until that file is retracted.

**Tests.** `testing/known/settled/lens3_offline_run_empties_a_parquet_folder_for_good.py`, and crates/table/tests/shortcuts, the seeded property test.
