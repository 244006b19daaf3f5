# lens14: interrupted run leaves retracted rows in a parquet folder

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A retracted row stays in a Parquet folder for good, with exit 0.

**What it takes.** The run that wrote it was killed.

**What it breaks.** P44, Q18.

**Cause.** `table/src/dataset.rs:116` writes months before noting that.

**Fix.** The months that are about to change are written down, with the files that they will be made from, before any is touched.

**Cost.** The state is saved twice for each run that changes anything.

**Tests.** `testing/known/settled/lens14_interrupted_run_leaves_retracted_rows_in_a_parquet_folder.py`, and crates/table/tests/shortcuts, the seeded property test.
