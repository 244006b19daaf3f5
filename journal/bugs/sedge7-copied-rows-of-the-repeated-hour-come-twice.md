# sedge7: Rows of autumn's repeated hour come twice if they were copied or written again

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170 and Q10. A log runs through the repeated hour, and a trimmed copy begins at the second 01:00. With `--zone America/New_York`, or a heading with `EST/EDT`, six numbered rows come as eight, with exit 0. The warning says that they were placed by their order, and not that any came twice. Records that a logger writes again within one file in that hour also come twice. A file with its newest row first gets the two offsets in turn. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Row::offset` in `crates/rows/src/row.rs` places a row by the one before it in its own file, so two copies of one row can get two instants, and are then not merged.

**Fix.** The table holds a station's rows from the first in the repeated hour on, and brings equal ones together before it counts them. A numbered row that one file has twice is of the first pass, and one that files place differently is of the second. A row with no number moves only if a file with both passes has it in the second alone. A file whose newest row comes first is placed backwards.

**Cost.** Up to four hours of one station's rows are held in memory. Copies meet only if both passes are read, so a period that ends within the first pass still shows the copy's rows there, and a follower may give them again. The warning is given in each case.

**Tests.** `testing/known/settled/sedge7_copied_rows_of_the_repeated_hour_come_twice.py` shows it, and `the_repeated_hour_may_be_written_backwards` in `crates/rows/tests/plain.rs`. So does `copied_rows_of_the_repeated_hour_come_once` in `crates/table/tests/tables.rs`.
