# user41: columns drops rows after copytruncate

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After copytruncate the log has no header. `--columns` silently drops every new row, so the flood alarm stays quiet.

**What it breaks.** P170, P171.

**Cause.** `crates/table/src/scan.rs:425`; `table.rs:102` warns only of used sources.

**Fix.** A log with no header is read under that of the last file which had its name, if its rows have the same shape, and `rows` says so. Rows that are still unnamed are a lack under `--columns`, unless they only repeat others.

**Cost.** If a librarian has left that earlier file out of a period, the query is asked again of every file.

**Tests.** `testing/known/settled/user41_columns_drops_rows_after_copytruncate.py`, and `a_log_with_no_header_takes_that_of_the_log_before_it_and_of_no_other` in crates/table/tests/tables.rs.
