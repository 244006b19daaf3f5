# W31: a crash before the upgrade makes a file warn for good

**How it showed.** The first release saved some rows twice after a crash. From the first row after the upgrade, every read warned of another disk.

**Cause.** Any overlap of the first format's parts was a conflict, and they have no digests by which to rule one out.

**Fix.** Each part that overlaps another is fetched, and compared with the file at its own offset. Only one that differs is a conflict.

**Test.** `rows_that_it_saved_twice_after_a_crash_are_no_conflict_once_it_is_upgraded`, which runs the first release. Without the fix the read warns.

**Cost.** Each read or listing of such a file fetches those parts again.

**Attacked.** The warning came back once the logger rotated the file, since the parts were looked for under its new name. Each is now looked for under its own. The same test has that case, and fails without this.
