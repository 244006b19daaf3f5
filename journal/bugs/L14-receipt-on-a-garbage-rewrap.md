# L14: archives signed receipts for a backlog whose seal had been swapped for garbage

**How it showed.** A hostile archive dropped a stale capsule's reader seal, and passed on a garbage rewrap that a removed laptop had signed.
Honest archives signed for the batch, the gateway let go, and only the phrase opened it.

**Cause.** A receipt needed the capsule's seal or any rewrap, and an archive cannot check a rewrap.

**Fix.** A receipt needs the reader seal that the capsule's id commits to, or live rewraps that would be enough to erase it (L17), whether
the batch arrives, is carried, or is only asked about (`keys::has_sure_keys`). Otherwise the archive says that it lacks the batch, and the
gateway sends it with its seal. Insisting on the seal in every case was tried first. The simulator's search with erasure then found a
gateway that never drained.

**Test.** `a_batch_that_is_held_with_only_a_doubtful_rewrap_is_not_signed_for` and
`a_first_copy_is_not_taken_on_the_strength_of_a_doubtful_rewrap`. Without the fix, the first was signed for and the second stored.

**Cost.** A restored gateway sends a replicated backlog again if its seals were erased and a later removal has made their rewraps stale.

**Attacked.** Its script was played again, and the three ways to a receipt were read. Nothing new came of it.

**What is left.** A hostile archive can still do it with an admin's laptop that has not been removed yet. That laptop can have the seal erased
anyway, and L17 shows why nothing can stop it.

**Attacked again.** The garbage rewrap was signed by an analyst that was still a member, for the new generation. The object was read with the hostile
archive off.
