# Post-quantum sealing at 143 bytes and 2 µs an object

Status: current

**The problem.** Rented machines keep ciphertext for decades, so keys are sealed with the X-Wing hybrid.
One such seal is 1,168 bytes and 82 µs, and a signature costs 46 µs to check. A storm is 2 million objects
of 200 bytes, on 30 archives, over radio. The unit costs are in [the research](research.md), and the
bytes in [FORMAT.md](../docs/FORMAT.md).

| For each object | Option | Cost |
|---|---|---|
| Its key | Seal it to the generation and to the recovery key | 2,336 B, 164 µs |
| | The same with X25519 alone | 160 B, 174 µs, and open to a quantum computer |
| | One capsule, and a fixed wrapping key | A stolen gateway's memory opens its whole backlog. |
| | A one-way chain, and AES-SIV under each link | 48 B, 0.8 µs |
| | **A one-way chain, and a mask from each link** | **32 B**, and 0.6 B of capsule |
| Its signature | Its own | 64 B; 2,760 core-seconds for 60 million copies |
| | **One for the batch** | 64 B and 46 µs, shared by up to 1,024 |
| Its rewrap | Seal each key again | 91 s and 584 MB for 500,000 |
| | AES-SIV for each key | 0.4 s and 24 MB |
| | **AES-SIV for each capsule's seed** | One note for up to 4,096 |

A mask needs no tag. The producer's signature guards the record, and the object's commitment shows whether
the key is right. The mask depends on the object's id, so a chain that is cloned with a virtual machine
does not use one twice. The same operation makes a *cover* free: masking the records again adds 34 bytes
to a batch and nothing to an object.

**Measured,** by `cargo run --release -p blindmesh-unseal --example costs`: microseconds an object on one
core of a shared Xeon, with AES-GCM and full batches, the best of 40.

| Plaintext | Gateway saves | and signs | Archive verifies | Analyst lists | and reads |
|---|---|---|---|---|---|
| 200 B | 1.97 | 0.07 | 0.37 | 0.78 | 0.64 |
| 29 kB | 13.4 | 2.1 | 12.3 | 1.3 | 4.6 |
| 12 MB | 4,662 | 27 | 2,704 | 4.4 | 2,283 |

A 200-byte object adds 142 bytes and its name: 34 of header, 16 of tag, 32 of id, 32 of record, 3 of
lengths and 25 of label. Its share of the capsule and the batch's header is under one more. Saving includes
a system call for each key. A generator of our own would spare that, but would leave state to steal or to
clone, for a share of 4 core-seconds in a whole storm.

**Traps that we reproduced, and the test that holds each shut.**

| Trap | Answer | Held by |
|---|---|---|
| One AES-GCM ciphertext opened under two keys. | The header commits to the key, the mesh and the producer. | `objects.json`: "an altered commitment" |
| Of 1,000 crafted signatures `verify_batch` took 519 and `verify_strict` none, which would split replicas. | Only `verify_strict`. | `batches.json`: "small order", "order added to S" |
| A signer can make many valid signatures of one message. | No id covers a signature. | `a_batchs_id_does_not_depend_on_its_signature` |
| A capsule could show its readers one seed and the recovery key another. | The header commits to the seed. We foresaw this one. | `capsules.json`: "a recovery seal of another seed" |
| The `hpke` crate panics with X-Wing in Auth mode. | Base mode only; batches are signed anyway. | |

**What remains.** Neither the `hpke` crate nor X-Wing has had a paid audit, and no outside cryptographer has
read our key schedule. Signatures are not post-quantum: a forger would need the computer while the mesh is
still running, where a reader of old ciphertext can wait. An archive cannot tell a garbage seal or record
from a good one if the producer itself made it.
