# A courier's batches are flights like any other

Status: current

**The problem.** A gateway has no link for a season. Someone visits with a stick. Its objects must become
replicated, it must learn so without trusting the visitor, and it must not pay to send them again when the radio
returns. These options were reasoned through and not raced; only the one chosen was measured.

**How does the gateway know what a receipt is for?**

| Option | |
|---|---|
| It keeps each batch that it exported. | A second log beside the outbox, which a restored disk gets wrong. |
| It signs again, and compares ids. | A cover is random, and the last batch may have grown. |
| **The batch comes back with its receipts.** | About 160 bytes an object on the way back, and no state at all. |

The third is what `adopt` does after a crash: match a batch that we signed against the front of the outbox. The
same step spares the radio when the link returns before the receipts do, so an export only has to rewind the
publisher as a restart would.

**How does a laptop get another's batch to three archives?**

| Option | |
|---|---|
| It stores the batch, and archives fetch it. | No receipts. And a laptop would keep reader seals, which the rewrap exists to take away. |
| A second uploader. | It would share a gateway's one connection and its lanes, and need its own failover, resuming and window. |
| **A flight that is signed already.** | The publisher does all that. It costs one field, and four places that ask `is_own`. |

So an archive now takes a batch from any member, not only from its producer. The batch is signed, the cap on
suspect bytes still applies, and bytes that are not yet verified are staged under the *sender's* name, so that a
stolen gateway cannot spoil another's half-sent object. An archive that imports opens a relay with no publisher.

**The letter is signed.** The first plan was to merge a file's roster as the operator's own. But a stick passes
through many hands, and a removed admin's backdated removal holds once any member takes it. Taking only what an
admin now stands behind is not enough either: it can drop a real removal whose author was removed in turn.

**Measured**, once, on loopback, in the test profile, on a machine with a load of over 100. The importer was a gateway.

| | File | Export | Import, to the third receipt | Way back |
|---|---|---|---|---|
| 10,000 objects of 29 kB | 294.6 MB (+1.6%) | 0.8 s | 2.8 s | 1.6 MB, 1.0 s |
| One of 2 GiB | +0.04% | 5.5 s | 23.8 s | 11 kB, 0.2 s |

No process took more than 23 MiB. Of the 1.6%, most is the capsule, repeated in every parcel so that damage
costs at most 256 KiB of small objects, or one large one.

**What it does not do.** The outbox has one cursor, so receipts behind a lost batch count only on the next trip;
and if the radio returns first, all that is behind the hole goes by radio. Exporting the same objects twice gives
the same batches, unless they need a cover or the last has grown. Then the log forks, and archives keep both sides.
