# Audits, the scrub and salvage

Status: replaced in part by [a scrub at the disk's speed](scrub-at-the-disks-speed.md), for the scrub's pace

## The problem

A have-list is a claim. A disk rots under an honest archive, and a dishonest one can keep nothing and claim
everything. Either way the census would say three where there are two. But a check that can discount an
archive is also a weapon: one liar must not be able to turn it on the honest.

## Audits

| Check | Why not, or why |
|---|---|
| A hash of a nonce and the object | The auditor needs the bytes too, and an analyst has none. |
| Challenges that the producer prepares | They cost radio bytes, and run out. |
| **A random range, with its BLAKE3 proof** | Anyone who has the batch can check it against the object's id. |

**A verdict is never passed on.** With votes, two liars could discount anyone, and a third party cannot be
shown that an archive stayed silent. So each node audits for itself, and what it hears of an archive through
another counts only under that archive's signature.

**An honest archive withdraws.** The read that fails an audit takes the batch out of its list. So only an
archive that fails the *same* sample three times, a second apart, while still claiming it, is discounted.
Silence gets ten times as many tries, since it may be waiting for object storage. It counts again after 32
passes in a row.

**What nobody has cannot be sampled.** An invented claim is caught by fetching: ten empty answers.
At first that count began again whenever the archive's runs for that producer changed. On real processes,
with a gateway saving, they change ten times a second, which is probably why a 20 s test once took 70. A liar
needed only to keep its list moving. The count now follows one position, whatever else changes.

What this does not do: each node audits one archive every 5 minutes, so in a mesh of 30 it takes a given node
about 2.5 hours to sample a given archive once. That catches one that kept little. One that dropped 1% takes
about ten days, and one that fetches the range from a friend is never caught.

## The scrub

The first scrub read at 16 MiB/s once an interval, and began again at every start. A small disk was hit in a
burst, and a node that restarted more often than a pass takes never reached the end of its disk. Now it earns
an allowance, of the store's size in each `--scrub-interval`, and saves its place every ten minutes and when it
stops. Finding rot grants a whole pass at once, since where there is some there may be more. 16 MiB/s is still
the ceiling, so beyond about 10 TB a pass takes longer than a week.

Flipping bits under real processes found two things that were mended and not *reported*:

- A rotten index was rebuilt, and `verify` then said that all was intact. It now counts it.
- Damage beyond the index's last checkpoint looks like a write that a crash cut short. A clean shutdown now
  saves the index. After a crash such damage is still dropped and fetched again without a word.

## Salvage

Rot takes a whole batch out of a have-list, which keeps the lists small. The price is that one flipped bit in
each of three copies leaves nobody claiming the batch, though every object in it is intact somewhere.

Claiming single objects would fix that, and let rot grow the lists without bound. Instead, a node that has a
damaged batch which no live archive claims asks for it piece by piece, with the audit's own query, trying its
own disk first. So there is no new message, and each piece is checked by its proof. It does one batch at a
time, in turn, so that a hopeless one does not starve the rest.

`cargo test -p blindmesh --test copies` shows all of this on real processes, under load.
