# W132: a write that added no row was gathered into older rows, and lost its place

**How it showed.** The watcher's developer saw a stale read in seed 3680 of the histories, with `--deleting --many-cursors=1`, and a tester traced it. It has not been shown on real processes.
A card was copied while it held a row. The original sent that, and two more. The copy's logger wrote half a line, so it saved a part with no bytes, to say that its file was the latest. Reads gave the original's longer file, and did not warn.

**Cause.** The empty part was gathered with the held row. The result had that row's mark, from which the original's rows went on, and so passed for a mere copy of it.
Since [W108](W108-gathered-twice.md), a real gateway gathers so only before it has heard of the other disk, as for an export.

**Fix.** A part with no bytes is not held behind rows of its own file (`Tracker::may_hold`).

**Test.** `a_write_that_adds_no_row_is_not_gathered_into_rows_that_another_disk_has_gone_on_from` fails without the fix.

**Cost.** Such a write ends a hold, so the rows before it and after it go as two parts.
