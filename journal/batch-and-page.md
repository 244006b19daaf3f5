# One signature for a batch and its page, after the bodies

Status: current

**The problem.** The design has a batch, signed when it is cut, and a page of access records, signed when it
leaves, each with its own reconciliation. On a slow link a batch is two or three objects, so each fixed byte
counts against a budget of 3%.

| For each batch | Two signed things | One |
|---|---|---|
| Bytes up, by the formats' sizes | about 370 | 209 |
| Signature checks on each archive | 2 (92 µs) | 1 |
| Sets to reconcile | 2 | 1 |

So the batch carries the page, and all of it follows the bodies. The receiver holds bodies that it cannot check
yet: at most 256 KiB in memory, or one large object in a spool file.

**What it bought.** Bodies reveal nothing, so they can leave with the end of the TLS handshake, while three
archives are still answering the roster challenge. Only the signature waits. See `roster-first` in
[first-three-copies.md](first-three-copies.md).

**What it costs.** "A page may be joined by another" becomes "the same objects may be signed again at the same
positions". That happens when a removal is learned between signing and arrival. If the first one did arrive
somewhere, the log has a fork of twins, which count once.

## The cover

A stale page is sealed again under a new capsule. The design put the old capsule's seals inside. That is 2.4 kB
for each batch, or 4% of a slow link's 64 KiB. Instead the old capsule travels once, as any other does, and the
cover encrypts only the records. A removed analyst gets the old seed, and has nothing to use it on: the attack
tests give it every byte that left the gateway. One removal costs a gateway 5.7 kB.

## The rules, as they were built

A batch's access records are its **page**.
The batch carries it, under the same signature, and **follows the bodies**: it is signed, and its
objects are published, at the moment that it leaves. A batch commits to its capsule's seals, and
receipts name the batch. An archive holds a batch only when it has the bodies, the batch, the recovery
seal, and the other seal or a rewrap. For a receipt, it must be the seal, bare or in the archive's own reseal, or a live rewrap by an admin or two analysts, since any other may be garbage. A batch is never changed: objects that need another page are
signed again in another batch, as twins.

## A trap that we nearly missed

"At the moment a page is to leave" is not when it is written to the socket. It can sit there for seconds, and
the removal can arrive meanwhile. So a publisher that learns of a removal resets any connection that may still
hold a stale page, which drops the unsent bytes. Sockets hold at most 16 KiB unsent for the same reason.
