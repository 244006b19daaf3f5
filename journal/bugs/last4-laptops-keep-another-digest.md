# last4: running laptops kept another digest than the archives

**This bug is open.**

**Who found it.** [A recorded run](../last-check-of-0.2.0.md) with seed 72018, at `07637784`, of nine archives that kept four copies.

**How it showed.** Once the faults had ended, every archive and gateway had one `objects.digest`, and so had the laptop that ran no node. The two running laptops each had another, through nine minutes of syncs, with no alert. That breaks P21.
One of them also counted 2,733 objects where there were 2,736, until it had listed them all. Both digests changed after those listings, and later became equal to each other, but never to the archives'.

Both laptops listed the same 2,736 ids, which is as many as the archives counted, and the judge found no wrong read. The run was stopped there, so its disks were never compared with the record.

**Cause.** It was not traced. Copies of both laptops' and eight archives' folders agreed within seconds of being started, so the fault is probably in what a running laptop remembers.
Several logs had forked, and a gateway had been removed with three suspect objects. A laptop that keeps only what it reads works its digest out from what the archives have told it of their runs and overlaps, so a stale or missing word of those would fit.

**Meanwhile** a restart of the nodes should end it.

**Test.** There is none. A seed does not fix how a run interleaves, and the same one did not show it again at `71aec974`. No change had been aimed at it.
