# probe1: parquet of a thousand columns takes gigabytes

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows -o x.parquet` takes 980 MiB for 4 MB of logs, and more with each row. The file has 128 MB.

**What it takes.** Plain use, with 1,260 columns. With 630 it takes 129 MiB.

**What it breaks.** P111, Q21.

**Cause, from reading that commit.** `crates/table/src/write/arrow.rs:79`: `memory_size` counts each column's empty dictionary, so every batch becomes a group of rows.

**A fix to try.** Measure from an empty group's size, and turn dictionaries off in wide tables.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
