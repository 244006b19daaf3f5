# brook10: one gauge's dry day passes for another's, moved

**Who found it.** A model that tested the clients.

**How it showed.** North was dry on Monday, and south on Tuesday. Four days were listed as three, with no warning, though both were declared logs.

**Cause.** `may_be_alike_by_chance` in `watch/matching/following.rs` takes it for a sign of a move that the name was taken in this look. It is what the fix of quay10 leaves.

**Not fixed.** That sign could count only if the new name is free or is named after the old. But `cp today.csv yesterday.csv`, followed by a new day, leaves the very same bytes, inodes and order of times. Each such day of an undated table would then be listed twice, with a warning. That is the lesser harm, and is the next thing to try, with the loggers' model run again after it.

**Test.** Its script in `testing/known/bugs`.

## Today

**Fix.** The four rules had stopped taking the dry day for a move, but folded both days unless they were declared. By [the rule for tables](../tables-that-stay.md), a table with times of day stays listed if the next ends at the same time, whatever else they share.

**Test.** Its script in `testing/known/settled` now declares nothing, and fails on `2e17df333`. `--declared` is its earlier form.
