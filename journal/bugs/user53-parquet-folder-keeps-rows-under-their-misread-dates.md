# user53: parquet folder keeps rows under their misread dates

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** When that order is corrected, `-o FOLDER/` keeps the misdated rows too: 20 for 14.

**What it breaks.** P170.

**Cause.** `crates/table/src/dataset.rs:149` ignores orders.

**Fix.** The folder's state has the order and the header that each file was read by. If either changes, all the station's months are written again.

**Cost.** None.

**Tests.** `testing/known/settled/user53_parquet_folder_keeps_rows_under_their_misread_dates.py`, and crates/table/tests/shortcuts, the seeded property test.
