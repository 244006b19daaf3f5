# H74: a refilled archive never signed for a backlog from before a removal

**How it showed.** The simulator found it, at seed 72000172 of `--erasure`, one of a thousand that were played. It has not been played on real processes. Of three archives, one lost its disk around a removal, and refilled.
It then answered `Lack` to every `Attest` for some batches of the earlier generation, though it had been sent them, and signed for later ones. An analyst and a gateway raised `not_replicating`, and kept their data.

**Cause.** Not traced further. An archive signs only for a batch whose keys it is sure of ([L14](bug-L14-receipt-on-a-garbage-rewrap.md)), and the others may have erased the seals that it needs.

**Still open.** No fix has been tried.
