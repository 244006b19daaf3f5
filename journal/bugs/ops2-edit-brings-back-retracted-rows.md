# ops2: a logger's edit brought retracted rows back

**How it showed.** A model that tested the operator's tools found it. After a trim, a new header or a merge, `get` had the retracted row with no warning.

**Cause.** Bytes were compared only at the same offset, and only across a change of disks.

**Fix.** [The search for returning rows](../returning-rows.md) makes a conflict of the file that has them.

**Cost.** The new file is refused without `--stale`, good rows and all, until an admin decides.

**Test.** `a_log_that_is_edited_again_and_again_is_in_conflict_while_it_has_a_retracted_row`.
