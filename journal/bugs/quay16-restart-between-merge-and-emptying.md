# quay16: a day is listed twice if a restart comes between its merge and its emptying

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the newest fixes.

**How it showed.** Its rows were in both files, in silence.

**Cause.** The parts in which a merge is sought are known only in memory.

**It now warns, and is still open.** A cursor remembers where its last part began, and a start searches that. It cannot tell [which file had the rows first](quay12-dry-day-in-anothers-log.md), so the two are twins. The files' own times could give that order, but a gateway's clock may step back, and a dry day would then be hidden. If the longer log gained more rows between the merge and the restart, there is still no warning.

**Test.** A script in `testing/known/settled` requires the warning, and one in `bugs` each row once.

**Cost.** An optional field of the cursor, number 57.
