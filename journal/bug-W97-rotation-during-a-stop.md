# W97: a rotation onto a deleted log's name, during a stop, warns of rows that were only renamed (open)

**How it showed.** A tester who attacked [W90](bug-W90-deleted-rows-are-never-replaced.md) and [W91](bug-W91-rotation-ends-a-warning.md) found it, on real processes. Under `--watch-delete`, `level.csv.1` was deleted.
While the gateway was stopped, the logger renamed `level.csv` to that, and began a new one. Reads of `level.csv` then warned of lost rows, though `level.csv.1` had them all. The bytes were right.
A build from before W90 does the same.

**Cause,** by reading. The rotated file begins again under a new number. A reader takes a file to be renamed only if its own number goes on under another name (`Rivals::is_renamed_after`).

**Fix.** None was tried, for lack of time. `settle` ends such a warning.

**Test.** The `W97` script in `testing/known/bugs`.
