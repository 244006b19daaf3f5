# The dead one of three archives could not be removed without force

**Who found it.** The full test run, and a model that tested the newest fixes (reef2), after [removals began to take turns](../removals-take-turns.md). It was a regression of that fix.

**How it showed.** One of three archives died, and a fourth was admitted and started, as the handbook says. A plain `remove` of the dead one exited with 1:
too few archives answered to warn other admins.

**Cause.** The notice of a removal had to be announced. A list of three announces only with all three, and it stays live until the dead one is removed. So each waited for the other.

**Fix.** Two admins need only share one archive. The notice is still offered to a whole quorum, but it is enough that more than half of each live list store it,
and that as many answer the read which follows. Of a list that is only proposed, all that stay will do. The hand-over asks at least as much, so taking turns now refuses no removal that could have ended.
The read became stricter by this: one sure archive of three used to do.

**Cost.** While no quorum can be had, the order of two removals has no margin for an archive that lies, or that loses its disk in those seconds. The hand-over of such a list has none either.

**Test.** `replacement_signs_while_the_dead_archive_is_in` in `testing/known/settled`, unchanged, and `reef2`. The scripts of tide1 and tide11 still pass.
