# probe8: parquet folder loses a station that differs in case

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows -o FOLDER/` writes one station's months over another's, and exits 0.

**What it takes.** Stations `Weir` and `weir`, on a disk that ignores case.

**What it breaks.** P171, Q18.

**Cause, from reading that commit.** `crates/table/src/dataset.rs:204`.

**A fix to try.** Refuse, as `get -r` does.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
