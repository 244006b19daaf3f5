# W165: a short deleted log passed for a file of state, and its rows dropped out in silence

**How it showed.** A tester of the clients ran sixty random loggers under `--watch-delete`. In three runs a row or two were in no name, and no read warned. Each had been a short file that the gateway deleted before it had seen it grow.
One logger then moved its file away and back, and two rotated theirs by a link.

**Cause.** Such a file counts as one of state, so its warning ends when the logger next replaces the file. Nothing that the logger did in between could change that verdict.

**Fix.** The cursor of the file that takes its place notes the verdict. If that file grows, goes missing or lives on by a link, the next one says that it has taken over, and reads warn until an admin settles that.
A joined file that lives on by a link counts as a log too. A logger that only ever overwrites a short file does just what one does with its state, and WATCHING.md says how that reads.

**Test.** `deleted_rows_that_passed_for_a_file_of_state_are_told_of_once_the_logger_shows_otherwise` fails without the fix.

**Cost.** One field in a cursor. A true file of state that does one of those things just then needs a `settle`.

**Attacked.** A tester ran the sixty random loggers again under `--watch-delete`, with one seed that had shown it and a new one. No row was missing in silence.
