# ops1: a rotation on a replaced gateway brought retracted rows back

**How it showed.** A model that tested the operator's tools found it. The conflict ended by itself when the logger renamed its log.

**Cause.** The old card's file was looked for only by going back under one name.

**Fix.** [The search for returning rows](../returning-rows.md) makes a conflict of the file that has them.

**Cost.** The new file is refused without `--stale`, good rows and all, until an admin decides.

**Test.** `a_rotation_does_not_end_the_conflict_of_a_replacements_log`.
