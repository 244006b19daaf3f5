# K10: readers miss a replicated write on the small side of a split

**Who found it.** A model that listed the recorded limits of `3246982c`. Another reproduced it on real processes.

**How it showed.** Seven archives were split three from four. A gateway on the small side saved, and `events` and `status` called that replicated. A laptop on the other side got the older version with no warning, and "not found" for a new name.

**Cause.** Three receipts make a write replicated, but a certain read finds only what is [announced](certain-reads.md). `put --wait` and `sync` wait for that, and `events` and `status` speak on the receipts alone.

**Not fixed.** The finder proposed to call nothing replicated until it is announced. That was not built.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
