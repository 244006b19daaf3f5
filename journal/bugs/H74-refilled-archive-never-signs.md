# H74: a refilled archive never signed for a backlog from before a removal

**How it showed.** The simulator found it, at seed 72000172 of `--erasure`, one of a thousand that were played. It has not been played on real processes. Of three archives, one lost its disk around a removal, and refilled.
It then answered `Lack` to every `Attest` for some batches of the earlier generation, though it had been sent them, and signed for later ones. An analyst and a gateway raised `not_replicating`, and kept their data.

**Cause.** The other two had erased the batch's seal, and were sure of it by their own reseals. Those prove nothing to another archive ([L14](L14-receipt-on-a-garbage-rewrap.md)), and a second removal had made the rewraps stale.
The gateway still had the seal. But it was never asked for it, an archive that is sure drops it, and the refilled archive could not be dialled. So nothing moved until a laptop rewrapped again.

**Fix.** If a partner cannot take a batch whose seal has been erased here, the publisher is asked to send it. The seal then goes on to the partner. It is kept only in memory, for as long as that publisher's connection lasts.

**Test.** The simulator's `an_archive_that_has_only_stale_rewraps_of_a_backlog_is_brought_its_seal_and_signs` never drained without the fix.

**Cost.** Such a batch crosses the radio once more. A hostile archive can cause that at each visit, but only for a backlog whose seal is erased, and while no honest third archive is in reach.

**Attacked.** A tester read the change and played the first seed again, which passed.
