# W97: a rotation onto a deleted log's name, during a stop, warns of rows that were only renamed

**How it showed.** A tester who attacked [W90](W90-deleted-rows-are-never-replaced.md) and [W91](W91-rotation-ends-a-warning.md) found it, on real processes. Under `--watch-delete`, `level.csv.1` was deleted.
While the gateway was stopped, the logger renamed `level.csv` to that, and began a new one. Reads of `level.csv` then warned of lost rows, though `level.csv.1` had them all. The bytes were right.
A build from before W90 does the same.

**Cause.** The rotated file began again under a new number. A reader takes a file to be renamed only if its own number goes on under another name (`Rivals::is_renamed_after`).

**Fix.** A renamed file keeps its number, and says in its label that it has taken the name over. [W92](W92-deleted-rows-that-are-still-silent.md) has that, and the cost.

**Test.** `a_log_that_is_rotated_onto_deleted_rows_during_a_stop_has_lost_none_of_its_own` fails without the fix.

**Attacked.** A tester rotated three times onto a deleted `level.csv.1` during a stop, also across an upgrade. Only that name warned, and `level.csv` never did.
