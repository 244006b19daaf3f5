# W68: one look that missed a file dropped the rows of those deleted before it

**How it showed.** Under `--watch-delete`, a logger's card failed to read for a second. The name then gave 44 of its 11,044 bytes, with no warning. So it did if a folder was moved away and back. A tester of the clients found it.

**Cause.** A file that a listing could not reach counted as deleted by its logger. Its cursor was erased, and it came back as a new file that was vouched for.

**Fix.** A listing that meets an error of the disk's counts no file as gone, and erases no cursor, as with a silent card. And a name that continued deleted files is never seen to go, so that a read of its next file warns.

**Test.** `a_file_that_a_look_could_not_list_goes_on_as_itself` found two versions without the fix, and `a_logger_cannot_have_meant_to_replace_rows_that_the_watcher_had_deleted` a file that was vouched for.

**Cost.** While any file gives such an error, with `watch_unsaved` standing, a log that its logger deletes and later makes again warns. So does one that had continued deleted files, and rightly, as [W90](W90-deleted-rows-are-never-replaced.md) says of the histories' seed 13178.

**Attacked.** Its script passed, with a failing card and with a folder that was moved away and back. No other fault was tried.
