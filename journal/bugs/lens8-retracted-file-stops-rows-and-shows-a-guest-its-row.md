# lens8: retracted file stops rows and shows a guest its row

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows` exits 1, and quotes a retracted row to a guest. With `--order`, the retracted file turns 1 February into 2 January, with exit 0.

**What it takes.** A retracted file outside the pattern has a date such as `03/04/2026`.

**What it breaks.** Q231, P44, Q4.

**Cause.** `table/src/table.rs:48,67` takes in retracted files.

**Fix.** Retracted files and retracted parts have no say in the order of dates, or in which columns exist, and no line of theirs is quoted. The cache of a file is made again when its cuts change.

**Cost.** A file is read once more after a retraction.

**Tests.** `testing/known/settled/lens8_retracted_file_stops_rows_and_shows_a_guest_its_row.py`, and `an_order_of_dates_is_not_borrowed_from_a_retracted_file_or_against_a_files_own_rows` in crates/table/tests/tables.rs.
