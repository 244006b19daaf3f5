# W143: a deleted database was begun again with no warning

**How it showed.** A tester of the clients found it with no fault at all. A logger added readings to an SQLite file and to an array of JSON, and paused. `--watch-delete` deleted both, and the logger made them again.
`get` gave only the new readings, with no warning. That breaks P60.

**Cause.** A file counted as growing only if bytes were added behind those that were saved. These change a header or a closing bracket too, so each state was a new file, and the name passed for that of a file of state.

**Fix.** A cursor counts how often its name has been given a longer file since it was last given a shorter (`watch/swelling.rs`). The file that follows a deleted one is a [takeover](W92-deleted-rows-that-are-still-silent.md) of rows
if there were two such rises and it is under half as long, or eight and it is no longer. An SQLite file counts as having had eight, since it grows only by whole pages.

**Test.** `a_deleted_file_that_grew_by_being_rewritten_has_lost_rows_when_it_is_begun_again` fails without the fix.

**Cost.** A cursor gains a field, and that of such a file outlives it. A camera's one name warns until an admin settles that, if its photographs had been growing just before a deletion and the next is much smaller, or [after eight rises, no longer](H117-photographs-pass-for-a-database.md).
So does a copy of an SQLite file that is overwritten with one no longer, after its first deletion.

**What cannot be told.** A file of another kind that has not risen twice, or whose next is about as long, leaves what a camera or a file of state does, and S3 must not refuse those for good. Its earlier versions are in `ls --versions`.

**Attacked.** The script that showed it now passes. A tester ran 31 loggers that overwrite one name, with and without `--watch-delete`, a stop and a kill. Each name read as its last content. A camera and a file of counters warned falsely: that is [H117](H117-photographs-pass-for-a-database.md).
