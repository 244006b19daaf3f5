# W86: a log that was rotated onto a deleted one's name hid that one's rows

**How it showed.** Under `--watch-delete`, a logger renamed `level.csv` to `level.csv.1`, which was deleted once it was finished. So the next rotation found nothing to move on to `level.csv.2`.
The first day's rows were then under no name, and nothing warned. A tester who attacked [W69](W69-rotation-by-copy.md) found it.

**Cause.** A renamed file kept its number, which speaks only of the name under which it began.

**Fix.** If both it and the deleted file had been added to, it begins again under its new name, unvouched (`Matcher::follow_or_begin`). So a read warns, and names the earlier versions.

**Test.** `a_log_that_is_rotated_onto_the_name_of_a_deleted_one_says_so` failed without the fix.

**Cost.** Such a file is sent a second time, and S3 refuses it while it warns. Names with a date avoid both. It counts as replaced under its old name, which warns of any deleted rows that it had continued.
This fix left a file that was written in one go silent ([W90](W90-deleted-rows-are-never-replaced.md)), and lost the old name's warning ([W91](W91-rotation-ends-a-warning.md)).

**Since** [W92](W92-deleted-rows-that-are-still-silent.md), such a file keeps its number, and is not sent again.
