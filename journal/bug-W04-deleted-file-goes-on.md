# W04: `--watch-delete` hides the rows that it deleted

**How it showed.** A logger paused, its file was deleted, and its next append made the file again. A read gave 10 of 510 rows.

**Cause.** The cursor was erased with the file, so the next file was a new version.

**Fix.** The cursor of a deleted file of rows stays, and is made durable before the deletion. The next file of that name continues it: the same number, and offsets and marks that go on. Readers need no change.
A copy of the deleted file is recognised, and repeats no row. Where the file cannot be continued, because its cursor is gone or its start may have rotted, the new one is unvouched and [a read warns](bug-W03-rows-that-drop-out.md).

**Test.** `a_file_that_was_deleted_in_a_loggers_pause_reads_whole`, which without the fix reads as its last row; and three tests of the tracker. The model in `testing/histories` now checks the bytes of continued files too.

**Cost.** A header that the logger writes again is read again. A file of rows that is overwritten less often than `--watch-finished-after` reads as all its contents in turn, since that looks just like appending.
Up to 4,096 cursors outlive their files, and can confirm a thief's guess at a name, or at 4 kB or more of a file.

**Still open.** No hash is kept of a file of under 4 kB, so if a longer copy of one is put in the folder, its first rows are read twice.
