# core10: one full disk stalled a hand-over, with no alert for that

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** One of four archives had a full disk, and another was retired. `put --wait` then exited with 3 beside four healthy members, and `list_unsettled` was never raised.

**Cause.** The hand-over of a small list needs every archive that stays to store its book, which a full disk cannot. The alert named only dark archives, and so said nothing if there were none.

**Fix.** In part. Archives raise the alert for any hand-over that has taken a minute, and it says to look for a full disk. The hand-over still waits until there is room, since the book has none in reserve.

**Cost.** None.

**Test.** `a_hand_over_that_waits_for_an_archive_which_cannot_store_is_an_alert`.
