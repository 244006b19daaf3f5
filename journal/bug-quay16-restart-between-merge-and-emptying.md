# quay16: a day is listed twice if a restart comes between its merge and its emptying

**Who found it.** A model that tested the newest fixes.

**How it showed.** Its rows were in both files, in silence.

**Cause.** The parts in which a merge is sought are known only in memory.

**Fix.** **None.** Searching the other log's end would find the rows, but not [which file had them first](bug-quay12-dry-day-in-anothers-log.md). So it could safely give only a warning. A merge needs that order kept in the cursors.

**Test.** Its script in `testing/known/bugs`.
