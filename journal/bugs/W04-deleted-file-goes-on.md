# W04: `--watch-delete` hides the rows that it deleted

**How it showed.** A logger paused, its file was deleted, and its next append made the file again. A read gave 10 of 510 rows.

**Cause.** The cursor was erased with the file, so the next file was a new version.

**Fix.** The cursor of a deleted file of rows stays, and is made durable before the deletion. The next file of that name continues it: the same number, and offsets and marks that go on. Readers need no change.
A copy of the deleted file is recognised, and repeats no row. Where the file cannot be continued, because its cursor is gone or its start may have rotted, the new one is unvouched and [a read warns](W03-rows-that-drop-out.md).

**Test.** `a_file_that_was_deleted_in_a_loggers_pause_reads_whole_and_says_where_it_was_joined`, which without the fix reads as its last row; and three tests of the tracker. The model in `testing/histories` now checks the bytes of continued files too.

**Cost.** A header that the logger writes again is read again.
Up to 4,096 cursors outlive their files, and can confirm a thief's guess at a name, or at 4 kB or more of a file.

**Attacked.** On real processes, a `state.txt` that was overwritten four times read as all four contents, with no word. One that was made again empty read as its old content. A growing `gps.nmea` lost
its start in silence. A slow log read whole, with no row twice, through 30 kills at random moments.

**Second fix.** Once a file is gone, opening it to append and opening it to replace leave the same bytes, inode and times. So no rule can choose, and a longer copy of a short file looks the same again. Every joined file now says
so, in the top bits of its marks, and a read names the range of the last file alone. The new file is also kept for twice the pause that came before it, which lets the gateway see what the logger does: after one join,
an overwritten file reads as itself. Keeping every file until that is known would never delete a daily file. Never joining would have S3 refuse a slow logger's one file for good. An empty file, and a growing
one that is not of rows, are not joined, and are unvouched. The tests are `a_file_that_is_slowly_overwritten_is_joined_once...`, `a_slow_log_is_kept_only_until...` and `a_deleted_file_that_is_made_again_empty...`. Each fails without it.

**Its cost.** A joined file warns even if the logger did append. S3 serves it, with the doubt only in a header, since nothing could end a refusal. A file of state stays on the card in the clear while its logger goes on
rewriting it. A joined file's marks have 39 random bits, and listing it goes through its parts. One older mark in 17 million looks joined.

**Attacked again.** With file times in 1970, in 2096, stepping back and stepping on, every row was read, with the join's warning. A step on only put off the deletion. Three files of one length and one time were not joined, and the read warned.
With the first part of a joined file retracted, the range that the warning names moved with it.

**Third fix.** The marks now carry the doubt only while there is one (`watch/joins.rs`), and S3 refuses whenever `get` warns. A join is sure if the logger has added a row under that name, before the deletion or after it.
It is sure too if the name has a date, and a file of 4 kB or more is followed by less than half as much, beginning with a row of the same kind. A row does not end the doubt if the new file may begin as the old did, or the logger
has been seen to overwrite that name. The logger's next replacement ends any doubt, and so does [`settle`](W32-conflict-that-never-ends.md).

**Its tests.** `a_log_that_was_seen_to_grow_reads_whole_with_no_warning_after_it_was_deleted` was warned without it, and `a_file_that_was_deleted_in_a_loggers_pause...` was served by S3. `a_join_is_in_doubt_unless_something_shows...` has ten histories.

**What it costs.** S3 refuses a joined file while it is in doubt. For a logger that writes one row and then pauses, that lasts until its next row. A deleted file's cursor keeps which fields of a row have letters.

**What cannot be told.** A logger that has only ever appended under a name, and replaces that file for the first time just after its deletion, makes the very calls on the very bytes that one which appends would, but for `O_TRUNC` on a
file that is not there. So does one that replaces a day's long file with a few later rows. Both read as the whole, since the one that appends must.

**Attacked again.** A header and 500 rows were written in one go under an undated name, and deleted. Ten later rows followed, and no more. In six styles of row, with and without a new header, `get` warned and S3 refused the file for good.

**Fourth fix.** A deleted file's cursor keeps the time of its last row, if at least eight rows rise in time (`watch/ending.rs`). A join is sure if the new file begins, after any header, with later rows of the same shape. All twelve then read whole,
and S3 served them. Rows that began again, or were earlier, still warned. `rows_that_go_on_in_time_from_a_deleted_file_are_in_no_doubt` fails without it. The histories again check exactly which parts tell of a doubt, given what the tracker held of the join.

**The cost of that.** A thief reads that one time or row number from the card, beside the file's own time. A logger that replaces a deleted file with later rows reads as both files, with no warning, until it is seen to overwrite one.

**Attacked again.** Three holes, each with a test that failed.
- A file that holds only the last hour was replaced after its deletion. It read as both hours, with no warning, until the next replacement. Rows that go on in time now end the doubt only if the new file is less than half as long
  (`rows_that_go_on_in_time...`). So a logger that appends one long batch after another warns until its next row.
- A meter's rising total was taken for a time, and its last reading stayed on the card in the clear. So did the whole of a row that is only a time. No key can help, since whatever lets the gateway compare a number with it
  lets a thief search for it. It is now kept only if it is a clock's or a count of rows, and its row has another number (`a_deleted_files_cursor_has_no_reading_and_no_whole_row`). Other such joins are in doubt.
- The histories now check, apart from the tracker's own verdict, that only a file which has grown is joined in silence. That failed at seeds 65 and 260. A file of state that had been joined, in doubt, passed for a log, and passed that on to one that
  replaced it during a restart. The next join was then silent. Only a row that was seen to be added now counts (`a_join_that_was_in_doubt_is_no_sign_that_the_logger_appends`).

**Attacked again.** In 327 random appends, pauses and kills on real processes, every name read as all its rows. A rotation by renames found [W86](W86-rotated-onto-a-deleted-name.md). A log that is begun again each day found [W99](W99-daily-log-is-spliced.md).
