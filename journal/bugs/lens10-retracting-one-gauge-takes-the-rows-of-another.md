# lens10: retracting one gauge takes the rows of another

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows '*/north*'` loses 90 of 100 honest rows, with exit 0. Its warning points to `get`, which says nothing. `settle` lasts only until the next row.

**What it takes.** Another rain gauge's stuck log is retracted.

**What it breaks.** P171, ROWS.md's "two patterns".

**Cause.** `cli/src/commands/rows/serve.rs:141` compares all of a station's retractions; `reader/src/list/as_written.rs:55`.

**Fix.** A retracted file outside the pattern bears only on files that could be its copies: not on one that was begun earlier, or has grown beside it. The warning names the id to settle, which for a whole file is the file's, so that settling lasts.

**Cost.** A copy that is kept up to date beside its retracted log, and read by a pattern of its own, keeps the retracted rows. `get` still warns of it. Where the labels cannot tell a gauge from a copy, the rows are left out and `rows` exits 3 until that is settled, even for a true copy.
`-o FOLDER/` says so only in the runs that write those months.

**Tests.** `testing/known/settled/lens10_gauge_that_was_found_just_later_passes_for_a_copy.py`, `testing/known/settled/lens10_retracting_one_gauge_takes_the_rows_of_another.py`, and `a_retracted_file_takes_no_row_from_one_that_it_spares` in crates/table/tests/tables.rs.
