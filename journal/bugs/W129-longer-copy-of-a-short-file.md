# W129: a longer copy of a short deleted file repeats its first rows (partly open)

**How it showed.** A tester who checked the promises found it, on real processes. Under `--watch-delete` a file of under 4 kB was deleted, and a longer copy of it was put in the folder.
A read gave the first rows twice, and said that the file was joined. P58 says that no row is repeated.

**Cause.** The fix of [W04](W04-deleted-file-goes-on.md) reads a new file after the deleted one of its name. A copy is known by a hash of the deleted bytes, and none is kept of so few, since a thief could check guesses at them (P69).

**Fix.** The gateway need not know that it is a copy. If the new file has the time of the deleted one's last row in the same place, it is a copy or was begun again, and in neither case does it go on from that (`Cursor::is_retold_by`).
So it is saved as a file of its own, and a [takeover](W92-deleted-rows-that-are-still-silent.md). A reader compares the bytes: a copy reads as itself with no warning, and any other names the earlier rows.
That time is now kept of fewer than eight rows too, if it has a date and a time of day, or counts the rows from 0 or 1. It is then used only to tell what may be a copy.

**Test.** `a_short_deleted_file_is_not_continued_by_one_that_has_its_last_time_in_the_same_place` fails without the fix. The tester's script then read each row once.

**Cost.** A thief reads that time from the card for more files. If a logger appends, but starts its count again and has written as much again by the next look, the earlier rows are named by a warning, where they were joined with one.

**What is left.** Rows with no such time are still joined, and so is a copy of a short file that had itself gone on from a deleted one, since the name must keep the rows before it. The read warns, and gives the `--range` of the copy alone. S3 refuses the file.
No rule can get rows with no time right. Say that the deleted file had the row `0`, and the next has `0` twice. A copy has one new row there, and a logger that appends has two. Not even a reader, which has all the bytes, can tell which it was.
It could guess, but a wrong guess would drop a row, which is worse than to repeat one and say so. The script in `testing/known` now has such rows.

For the same reason there is no warning if such a copy is first seen no longer than the deleted file and then grows, since a logger that appends must read whole. For a deleted file of 4 kB or more, that [ends once the copy has as much](W154-copy-that-comes-over-several-looks.md).
A copy that is first seen with its first 4 kB, but not all, is joined with a warning, since that much could be a header.

**A growing copy of a few rows.** With under eight rows, the last time is compared only if the copy comes in one go. One that comes row by row passes for a logger that appends, and repeats its rows in silence.
An attempt compared its first row, as after a longer file, and kept the join in doubt if that was no later than the deleted file's last. It passed its test, and was undone when a tester attacked it.
A slow logger's file is deleted after every row, so it meets every rollover of its time: each month with the day first, each night with unpadded hours, each noon with AM and PM. Five of ten such loggers then warned for good, with no fault.
To doubt only an equal time would do the same to a logger that writes two rows with one time.

**Where it stays silent.** Take two histories, in which the deleted file had the row `0` three times, and the next gains one such row at each look. In one a tool copies the old file slowly. In the other a logger appends new readings.
Every look finds the same, so no rule is right for both. An attempt doubted every join after a short file with no times. That ends the silence, but such a logger then warns for good, and S3 refuses its file after each deletion.
It failed `a_join_is_in_doubt_unless_something_shows_that_the_logger_appends` and `a_slow_log_is_kept_only_until_its_logger_is_seen_to_go_on_with_it`, and was dropped.
Where the rows differ, the bytes would tell. But the gateway may keep no hash of so few (P69), and a reader is not told where a sure join lies. Telling it would change the format, and was not tried.
A first row is not compared either if its date does not begin with the year and no header is before it, or if it follows a day's log of 4 kB or more.

**Attacked.** The script that first showed it now passes. Short files of state, with one dated row or three numbered ones, were overwritten under `--watch-delete`, and with no kill each read as its last content with no warning.
