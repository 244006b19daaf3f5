# K86: an edit far back in a long log gives a state that never was

**Who found it.** A model that replayed the recorded limits.

**How it showed.** A row of a 7 MB log was corrected, and rows were added. After a `sync`, a read had the new rows and the old one.

**Cause.** Only the end of a file of over 4 MiB is compared as it grows.

**Fix.** A `sync` now has it compared whole, as for [K12](bug-K12-sync-exits-0-with-rows-unsent.md). **With no `sync` it is still open,** for up to `watch-finished-after`. The stamps of an append, and of an edit with an append, are the same. So only reading the whole log for each new row could tell, which is 100 MB every five seconds for a year of a fast logger.

**Test.** One script in `testing/known/settled`. What is left is a known issue, since [a second reading](second-reading-of-the-last-changes.md#the-proofs) found a fix that is overlooked below.

## Why it stays

Any byte that is not read may be the edited one, so no state can be vouched for without reading the whole log after its last row. That leaves two ways, and neither was built. Reading it at each look keeps a gateway on a battery busy for good. Holding rows back until the next whole reading makes them late, and loses them if the log is begun again meanwhile. A higher `SHORT_BYTES` would pass the script, and only move the bound.
