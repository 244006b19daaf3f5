# K10: readers miss a replicated write on the small side of a split

**Who found it.** A model that listed the recorded limits of `3246982c`. Another reproduced it on real processes.

**How it showed.** Seven archives were split three from four. A gateway on the small side saved, and `events` and `status` called that replicated. A laptop on the other side got the older version with no warning, and "not found" for a new name.

**Cause.** Three receipts make a write replicated, but a certain read finds only what is [announced](../certain-reads.md). `put --wait` and `sync` wait for that, and `events` and `status` speak on the receipts alone.

**Why it has no fix.** Take two histories. In one, three of seven archives are cut off with the gateway, and sign for a write. In the other those three are dead, and there is no write.
The laptop and the other four see the same in both. With 30 archives, reads must go on beside ten dead ones, so the laptop answers in the second history, and so in the first. To warn in both would put a warning on every read of an ordinary outage.
The gateway's side cannot refuse either: *replicated* means three durable copies, and the drain must go on wherever three archives are in reach. The finder proposed to use that word only once a write is announced. That changes a word and no read.

So it is a limit. What promises that readers have a write is *confirmed*, and `sync` and `put --wait` wait for that.

**What was done since.** The gateway no longer treats such a write as safe. Its copy [outlasts the disk budget](../proving-confirmed-and-lost.md#which-copies-may-go) until it is confirmed.

**Test.** Its script in `testing/known/settled` checks that nothing is confirmed in the split, and that the read is right after it.

**How far it reaches today.** It was replicated on the small side of a partition, which has not healed. `sync` and `put --wait` do not confirm such a write.
