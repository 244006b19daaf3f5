# fresh1: a write that had only just landed was called gone

**Found by** the simulator, at seed 38 of `--confirming`, after other changes had shifted its timing.

**How it showed.** A write that was replicated and announced stayed unconfirmed until the next visit, four seconds later. A publisher with no copy to offer would have called it lost.

**Cause.** After a refused announcement, a publisher names all that it is owed in `HadReceipts`. The archive called gone whatever of that no archive claimed, provided that all were live. But claims travel in batches, and this write was 200 ms old.

**Fix.** What an archive has no trace of is gone only once every other has sent its list afresh, after the publisher spoke (`Follower::vanished_of`). `Landed` had that rule already, and the two now share its parts.

**Cost.** Such a welcome waits for those lists, for two seconds at most.

**Test.** That seed, in `whatever_is_confirmed_could_be_read_with_any_quorum`.
