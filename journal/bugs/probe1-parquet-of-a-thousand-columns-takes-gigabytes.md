# probe1: parquet of a thousand columns takes gigabytes

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows -o x.parquet` takes 980 MiB for 4 MB of logs, and more with each row. The file has 128 MB.

**What it takes.** Plain use, with 1,260 columns. With 630 it takes 129 MiB.

**What it breaks.** P111, Q21.

**Cause.** `crates/table/src/write/arrow.rs:79`: `memory_size` counts each column's empty dictionary, so every batch becomes a group of rows.

**Fix.** A table of over 256 columns has no dictionaries for its loggers' columns, so its groups of rows are of full size.

**Cost.** None was seen. In one run of a test build it took 118 MiB for 980 MiB, and the file had 3 MB for 128 MB. With one instrument of 1,260 columns it took 335 MiB.

**Tests.** `testing/known/settled/probe1_parquet_of_a_thousand_columns_takes_gigabytes.py`.
