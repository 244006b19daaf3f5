# W159: an emptied file of rows read as its old rows

**How it showed.** A tester of the clients found it. A logger emptied `alarms.csv`, and `get` gave the old rows with no warning until the file was finished, an hour later. On a gateway that was never up for so long, it did so for good. That breaks P60.

**Cause.** An empty file has no line to end, so it waited as a line with no ending does. [L10](L10-end-of-a-file-never-saved.md)'s rule for restarts asked for unsaved bytes, and it has none.

**Fix.** A file that has stayed empty for 3 s is saved (`Found::is_left_empty`). So is one that the last process saw empty and did not save (`Cursor::has_unsaved`).

**Test.** `a_file_of_rows_that_is_emptied_soon_reads_as_empty` fails without the fix.

**Cost.** One more part with no bytes, for each file whose first row comes more than a look or two after it was made.

**Attacked.** The script that showed it now passes. A tester ran 31 loggers that overwrite one name, of which 14 leave it empty for 4.5 s first, with and without `--watch-delete`, a stop and a kill. Bytes, warnings and counts of versions were the same as before the fix.
