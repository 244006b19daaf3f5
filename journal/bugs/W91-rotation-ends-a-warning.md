# W91: a rotation onto a deleted log's name ended the warning of the file's old name

**How it showed.** Under `--watch-delete`, `level.csv` warned of 1,000 rows that it had lost. It was then renamed to `level.csv.1`, and no read named those rows any more.
[W86](W86-rotated-onto-a-deleted-name.md)'s page had admitted it, and the watcher's developer showed it on real processes.

**Cause.** Such a file begins again under a new number, so that it can warn of its new name's deleted rows. Nothing led from that number to the old one.

**Fix.** If the old number was unvouched, the new one is the next. A reader of an unvouched file also looks back from the file whose number is one less (`Rivals::rotated_to`), and so does the Python reader.
To keep the warning under the old name would have had S3 refuse the logger's present file for good.

**Test.** `the_warning_of_lost_rows_follows_a_file_that_is_rotated_onto_the_name_of_a_deleted_one` failed on the build before W90. A script that showed only this bug failed there too, and passes now.

**Cost.** One more lookup for each unvouched file that a read goes through. An earlier reader gives only the new name's warning.

**Attacked.** A tester rotated a log onto the same deleted name five times, on real processes. Reads warned of each earlier file, and a warning that had been settled stayed so.
The random histories of W90 had chains of rotations too. They led to [W97](W97-rotation-during-a-stop.md).

**Since** [W92](W92-deleted-rows-that-are-still-silent.md), such a file keeps its number, and is not sent again.
