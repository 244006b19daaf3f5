# core4: a laptop that knew two archives was certain of "not found"

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** The mesh grew from two archives to seven while those two and a laptop were cut off. The laptop called a confirmed file "not found".

**Cause.** The first list needs no hand-over, yet a read of the one or two archives before it counted as certain.

**Fix.** Such a read is never certain. Nobody in its reach can know better, so it warns, and a missing name exits with 3. See [the design](../proof-for-one-list.md).

**Cost.** Every read in a mesh of one or two archives warns, and S3 refuses there. A file that is found may still be an old version, with that warning.

**Test.** The simulator with `--lists`, which failed before the fix. `certain-without-a-list` plants the bug again.
