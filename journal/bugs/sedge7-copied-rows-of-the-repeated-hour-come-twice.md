# sedge7: Rows of autumn's repeated hour come twice if they were copied or written again

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170 and Q10. A log runs through the repeated hour, and a trimmed copy begins at the second 01:00. With `--zone America/New_York`, or a heading with `EST/EDT`, six numbered rows come as eight, with exit 0. The warning says that they were placed by their order, and not that any came twice. Records that a logger writes again within one file in that hour also come twice. A file with its newest row first gets the two offsets in turn. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Row::offset` in `crates/rows/src/row.rs` places a row by the one before it in its own file, so two copies of one row can get two instants, and are then not merged.

**A fix to try.** Merge rows of that hour by the clock's reading and their values before they are placed, at least if they are numbered, and prefer the placing of the file that has both passes. Notice a file that runs backwards.
