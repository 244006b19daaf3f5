# lens16: parquet folder is called short for good

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A whole Parquet folder exits 3 at each run.

**What it takes.** One run met a half-written gzip.

**What it breaks.** P108, Q18.

**Cause.** `table/src/dataset.rs:253`.

**Fix.** A lack is noted for each file, and not for its station. A file whose start is not yet sure, as a compressed one's never is, has all its months written again when it grows.

**Cost.** A compressed log that grows has all its own months written each time.

**Tests.** `testing/known/settled/lens16_parquet_folder_is_called_short_for_good.py`, and crates/table/tests/shortcuts, the seeded property test.
