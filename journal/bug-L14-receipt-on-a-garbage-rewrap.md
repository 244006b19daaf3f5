# L14: archives signed receipts for a backlog whose seal had been swapped for garbage

**How it showed.** A hostile archive dropped a stale capsule's reader seal, and passed on a garbage rewrap that a removed laptop had signed.
Honest archives signed for the batch, the gateway let go, and only the phrase opened it.

**Cause.** A receipt needed the capsule's seal or any rewrap, and an archive cannot check a rewrap.

**Fix.** No receipt is signed without the reader seal that the capsule's id commits to (`keys::has_seal`), whether the batch arrives, is
carried, or is only asked about. The archive says that it lacks the batch, and the gateway sends it with its seal, which is stored even if
it had been erased. It is erased again after a grace period. Refusing only stale rewraps would have left the same attack to a laptop that is
not yet removed.

**Test.** `a_batch_that_is_held_with_only_a_rewrap_is_not_signed_for` and `a_first_copy_is_not_taken_on_the_strength_of_a_rewrap`. Without
the fix, the first was signed for and the second stored.

**Cost.** A gateway that is restored with a backlog which was replicated before, and whose seals have been erased since, sends it again. A
seal that late backlog brings back stays for one more grace period.
