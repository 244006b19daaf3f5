# W69: a rotation by copying dropped the rows of deleted files

**How it showed.** Under `--watch-delete`, a name read as a deleted file and the present one. After `copytruncate`, or compression, the deleted rows were under no name, and nothing warned. A tester of the clients found it.

**Cause.** The logger was seen to replace its file, so the next was vouched for. But the logger never had the deleted rows, to copy or to replace.

**Fix.** The file that follows a continued log is unvouched (`Cursor::may_be_cut_to`). A reader still says nothing if the rows went on under another name.

**Test.** `a_logger_cannot_have_meant_to_replace_rows_that_the_watcher_had_deleted` failed without the fix.

**Cost.** Such a name warns, and S3 refuses it, until it is settled or next replaced. A file whose join was in doubt, or that has been renamed since, was still taken to be replaced on purpose, until [W90](W90-deleted-rows-are-never-replaced.md)'s rule took the place of this fix.

**Attacked.** Its script passed, with a copy and with compression. But a rename onto the name of a deleted file still hid rows: [W86](W86-rotated-onto-a-deleted-name.md).
