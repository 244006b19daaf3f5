# probe8: parquet folder loses a station that differs in case

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows -o FOLDER/` writes one station's months over another's, and exits 0.

**What it takes.** Stations `Weir` and `weir`, on a disk that ignores case.

**What it breaks.** P171, Q18.

**Cause.** `crates/table/src/dataset.rs:204`.

**Fix.** On a disk that ignores case, a station whose name is taken gets a folder such as `weir~2`, which the state remembers. Refusing would have let one station stop all the others.

**Cost.** None.

**Tests.** `testing/known/settled/probe8_parquet_folder_loses_a_station_that_differs_in_case.py`.
