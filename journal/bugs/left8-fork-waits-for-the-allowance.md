# left8: the repair of a fork's second side waits for the allowance

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K56](K56-repair-waits-for-the-allowance.md).

**How it showed.** The file stayed at one copy on five live archives.

**Cause.** For a fork, `was_replicated` in `follower/suspect.rs` goes only by claims, and two of the three had gone.

**Fix.** An announcement counts there too, but by the batch's id and not by its position. The batch must be the announced one, or the next behind it on its chain. So a further side at the same positions gains nothing.

**Not shown.** K56's other leftover, a batch that was never announced, did not show in three set-ups: the file reached all seven archives each time.

**Cost.** None.

**Test.** Its script in `testing/known/settled`, which failed before.
