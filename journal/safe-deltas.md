# Safe deltas

Status: replaced by [receipts that cover bases](receipts-cover-bases.md), but for the second copy of an unsent base

## The problem

A delta saves radio by depending on something else, and two testers showed what that had cost. One flipped bit in an unsent base [lost twenty files](bugs/known4-one-bit-twenty-files.md).
And `put --wait` [confirmed a delta](bugs/K1-delta-on-a-lost-base.md) whose base no archive could give. A gateway cannot open its own delta, so once the original has gone, it cannot save the file whole.
The options below were argued, and not timed.

## An unsent base

| | |
|---|---|
| Rest only on replicated bases | A database that changes each minute would be saved whole each minute until its first link. After that, each offline delta would repeat all the changes before it. Either fills a card, which loses data too. |
| The same, but only between different names | It passes the tester's script. But twenty versions of one name would still be lost to one bit. |
| Parity for the whole outbox | It would also save an object that nothing rests on. But it adds a write and an fsync to every save, and every reader of a log would have to mend. |
| **A second copy of each unsent base** | Chosen. It is made before the new file is compared, so the file can still go whole if the base has rotted or the copy does not fit. It costs the base's size once, and two fsyncs for each version, or four for a large one. |

The second copy has no capsule. Its log has that twice, and a third would be one more seal to erase. We meant to mend a log in place, but a bad sector cannot be partly rewritten, so a cut reads the second copy instead.

## A replicated base

[Before](orphans.md), a welcome said what its archive knew to be lost. That misses rot which nobody has read, and any loss while one archive is unheard.

| | |
|---|---|
| Ask for three fresh receipts for each base | It needs no new message. But a chain of 64 would cost some 15 kB of radio for a delta of 1 kB, and under shares the base might be uploaded again for nothing. |
| Have the three signers of the announcement check the bases | It would stand a liar. But under shares none of them need have the base, and a gateway that nobody waits on would start roll calls in a storm. |
| **One archive has somebody read each base back** | Chosen. It costs about 10 bytes a base, and the archives one read of the file for each confirmation. Archives learn which objects are bases, which we had refused to tell them before. |

The drain does not wait for it. The question is put when a user waits or follows the events, and once 128 deltas are owed. A base that travels in the same session as its delta needs none.

A read that meets rot withdraws that archive's claim, and the visit that follows has the archives fetch the gateway's copy. So the gateway rests a delta only on what its store has, and drops that last.
If 40 answers in a row lack a base, with nothing arriving, its deltas are orphans. With no copy to send, five do. At first a welcome that called the base gone ended the wait too, but that can come just before the archive asks for the copy. That is a guess, but a wrong one only sends a file whole.

The simulator found a slip in our first version, in 2 seeds of 400: an archive vouched for a base that had just been sent again, and was not yet on its disk. It now waits for its fsync, as for a receipt.

A base that is sent again after the gateway's restart comes without its keys. That does if the archives still have those, as after rot. If they have lost those too, the delta is an orphan.
