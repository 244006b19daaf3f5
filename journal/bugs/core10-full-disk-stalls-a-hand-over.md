# core10: one full disk stalled a hand-over, with no alert for that

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** One of four archives had a full disk, and another was retired. `put --wait` then exited with 3 beside four healthy members, and `list_unsettled` was never raised.

**Cause.** The hand-over of a small list needs every archive that stays to store its book, which a full disk cannot. The alert named only dark archives, and so said nothing if there were none.

**Fix.** `remove` no longer counts on an archive which says that its disk has failed or has no byte free, and so refuses. A disk that is only down to its reserve can still store a book, and counts. Archives raise the alert for any hand-over that has taken a minute, and it says to look for a full disk. If a disk fills after the removal, the hand-over waits until there is room, since the book has none in reserve.

**Cost.** None.

**Test.** Its script in `testing/known/settled`, and `a_hand_over_that_waits_for_an_archive_which_cannot_store_is_an_alert`.
