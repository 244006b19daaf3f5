# willow2: a dated copy takes the names from a truncated log's rows

**Who found it.** The model tester `willow`, on the unchanged programs.

**How it showed.** WRONG. A log with a header is rotated by `copytruncate`, and its copies are named like `level-20260102.csv`, or go into `archive/`. From the second rotation on, `rows --columns level` leaves out each rotated day and exits 3, though it gave those rows the day before. Plain `rows` moves their values from `level` to `column2`, with exit 0 and a warning. It breaks P170, and is what is left of user41. It showed in 3 plays out of 3, and not when the copies are named `level.csv.2`. `2e17df333` is worse: it drops all of the rows that have no header, with exit 0.

**Cause.** The truncated log borrows a header, but its source is still `is_bare`. Its copy follows no file, so it borrows none. `Once::judge` in crates/table/src/once.rs prefers a named row only where that is not bare, so of two bare rows the one whose file sorts first is given.

**Fix.** `Once::judge` ranks equal rows by their header: a file's own, then a borrowed one, then none. A row is the copy of a better one with its values. To count a borrowed header as a file's own would not do, since such a row has another identity than one under a real header, and both would be given.

**Cost.** None was measured. Without `--columns`, a copy with no header still adds empty columns such as `column2`, with its warning. A copy that is the only file with a row has no names for it, as before.

**Tests.** `testing/known/settled/willow2_dated_copy_takes_the_names_from_a_truncated_logs_rows.py`, and `a_copy_with_no_header_does_not_take_borrowed_names_from_a_row` in crates/table/tests/tables.rs.
