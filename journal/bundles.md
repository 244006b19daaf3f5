# One signature for many statements

Status: replaced by [sharing work among writes](sharing-among-writes.md), which put bundles in the product. They had been finished too late to be checked as a new format.

**The problem.** A live write that waits cost an archive two to three times the processor time that it had at `090a275`. For each write, three archives sign
a receipt, a pledge and a confirmation, and check most of each other's. A profile gave signatures 30% of the time.

**The roofline.** A signature takes 18 µs, and a check 39. With 9 signatures and 13 checks among three archives, each spends 223 µs a write, so no core could take more than 4,500 a second.
Only one check cannot be shared: that of the gateway's own signature, which every holder must make, since the first archive may lie.
The target of 10,000 a second then leaves 61 µs for the sockets, the fsyncs and the engine. They take over 300.

## The options

| | |
|---|---|
| A receipt that is also a pledge | It saves a third of the signatures at best, and the run's start would cross every radio. Not built. |
| The first archive passes receipts on unchecked | A lying partner would then get it blamed by the gateway. Not built. |
| Check signatures in batches | Batch checks accept some signatures that strict ones refuse, which could split the replicas. Not built. |
| **Sign the root of a tree of hashes** | Built. One mechanism serves all three statements, and each can still be checked alone by anybody. |

A *bundle* has up to 32 statements. Each carries the signature and a *path* of up to five hashes. A bundle of one is an ordinary signature, byte for byte, so what is stored stays valid.
Archives already remembered good signatures, so checking a bundle only once needed no new code.

Paths cost up to 160 bytes each, and some cross radios. So an archive bundles only in a *rush*: once it has signed 500 statements more than 1,000 a second would allow.
Nothing waits for a bundle to fill. A lying archive can start a rush by asking for pledges. That costs a gateway up to 320 bytes a batch, and 480 a wait.

## What each change gains

Live writes for each second of an archive's processor time, from 64 writers. Each column is one series, from one build with switches, on a host with a load of 16 to 67.

| | | | | | |
|---|--:|--:|--:|--:|---|
| `090a275`, built for release | 3,552 | 2,854 | | 3,520 | |
| No bundles | 1,608 | 1,140 | 1,345 | | |
| **Bundles** | 2,335 | 1,602 | 1,575 | 2,266 | Too late |
| And commits and rounds of pledges 3 or 4 ms apart | 2,313 | 1,573 | 1,878 | | Left out |
| And one roll call at a time, instead | | 1,581 | 1,824 | | Left out |
| And woken tasks let the sockets go first, instead | | 1,791 | 1,880 | 2,079 | Left out |
| All three, with 8 ms | 2,116 | 1,865 | | | Left out |
| All three, with commits 10 ms apart and pledges 50 | | | | 2,557 | Left out: the rate fell by 39% |

The ways of gathering work are in [a patch](../experiments/gathering/rush.patch). Their gains are within the noise of this host.
One change is in the product: an archive keeps the keys that it has unpacked. By the profile that is worth about 2%, which we could not measure.

## Wrong guesses

- **That signatures were the whole regression.** With bundles they are 22% of the time, and nearly half of that is the gateway's own. The rest is flat: the engine about 25%, fsync 11%, and sending 10%.
  An announced write has a third fsync, for the book, and three roll calls of two rounds. To get back to `090a275`, those steps would have to go.
- **That larger groups would spread the rest.** Gaps that made writers wait far longer gained 13%.
- **That medium objects went in small batches.** 93% of their batches were full, at 256 KiB. Larger ones would be a change of format.

Not tried: curve25519-dalek's AVX-512 code, which needs a compiler flag for the whole build and serves 12% of the time; and a `put --wait` that makes no visit.
