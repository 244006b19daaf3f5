# Guests

Status: replaced in part by [orders and old disks](orders-and-old-disks.md), for what a guest may say

## The problem

A data manager who tried the product wanted to give a student three stations. The only reader was the analyst, which is granted every generation, and so opens
every station and can write. A filter in the archives would not do, since archives are not trusted: the guest must hold no key to any other station.

## Where a guest's keys come from

A capsule belongs to one producer, and its seals are bound to that producer's id. So one seed opens one station, and the question is only who seals it to the guest.
Only the last of these was built. The others' figures are worked out from the formats.

| Option | Radio | A guest waits for a laptop | Against it |
|---|---|---|---|
| The gateway adds a seal for each of its guests | 1.2 kB for each guest and capsule | only for history | History needs an analyst anyway, so it is a second mechanism. A stolen admin could spend every gateway's radio, and read with no archive's or laptop's help |
| A key pair for each station, derived from the generation | 1.2 kB for each gateway at each removal | only after a removal | X-Wing has no public derivation, so each removal must publish 10,000 public keys: 12 MB, where the whole roster may have 8. Gateways with no guest pay |
| An analyst wraps each seed under a secret that it shares with the guest | none | for each new capsule | A note is about 250 bytes. But the secret needs envelopes to every analyst, and a new one at each removal |
| **An analyst seals each seed to the guest's own key** | none | for each new capsule | 1,363 bytes each: 5 MB for ten years of a station that has sent 146 GB |

The price is the wait: a capsule lasts a day at most, so some laptop must sync daily. One handout serves all of its capsule, so rows in between reach a guest with every laptop shut.

Removal needed nothing new. A removal of any role ends the generation, so gateways begin new capsules and cover their backlogs. An analyst opens a capsule only once its roster has
that capsule's heads. If it chooses the guests *after* opening, it has seen every removal that the gateway had.

## What an archive keeps

A handout is not a note. Notes name a generation, count towards "this capsule can be opened", and are all read at each survey, and none of that fits.
The rewrap keeps its list of due capsules in memory. For guests that could be every capsule of ten years, times the guests. So the index gained a row for each capsule by producer, which an old index
gets once at its first start, and memory holds one cursor for each gateway.

Archives do not fetch missing handouts from each other. They list them as owed, and a laptop makes them again. A guest asks every archive before it gives up, and not three as an analyst does.

## Who may read what

- **In the profile, or a deed of its own?** In the profile, `keep` would have signed the latest profile again, which may be a thief's wider one. So an invitation is a deed.
- **"The latest by an admin in office" was the first rule, and is wrong.** Ada gives `*`, Ben narrows it, a thief removes Ben, and `*` is back. So any invitation ends those that it has seen, even a void one, and
  a guest whose latest has lapsed gets nothing. A removed thief can use that to cause an outage once, and never a leak.
- **A thief can rename a gateway after its own removal,** by a backdated admission, if the stolen laptop had admitted that gateway. Reads can take a wrong name back, and a handout cannot be taken back. So no key
  is handed out while any gateway of the station's line has several names. The digits in `name~3fa1c2d4` must not match a pattern such as `*4` either.
- **Analysts' folders are never shared,** whatever the pattern. That is simpler than telling a librarian's capsules from its others, and an analyst may become a librarian later.
- **A guest's key is not in `Member::sealing_key`.** `envelope_for` granted every generation to any member with such a key, so the plain way of adding a role would have given guests everything.
- **An expiry that only laptops and archives heed leaks up to a day,** since the guest has the seed of the capsule in use. So a gateway ends its chain when one of its own guests drops out. That costs it one capsule, and other gateways nothing.
  Making each narrowing a barrier, as a removal is, would close backlogs too. But it would rewrap the whole mesh, and every rule that makes removals arrive would have had to learn of it.

## A librarian's manifests

The plan had been a directory for each guest, under a capsule of its own. But that hands out a seed from the librarian's log, and the guest must find its directory among the others.
Each sheet has a random key, and a gateway's root leads only to that gateway's sheets. So the librarian seals the root's address to the guest, as one more kind of handout, which is erased like the others.
The test's attacker follows every key in every sheet that it can open, and gets its gateway's root and leaf, and nothing else.

## In the engine

About forty places ask whether a node or its peer is an analyst, and nearly all mean "a laptop". So a guest plays the analyst's part, and one gate lists what it may say ([at first, what it may not](orders-and-old-disks.md#guests)). No secret rests on that gate.
It does keep seals from a guest, which could otherwise carry them to a removed analyst during the grace period, also by having one archive pass the query on to another.

## Measured

On loopback, with the tests' build and a busy machine: four archives, of which one only dials, and a station with 600 capsules that the previous build had stored.

| | |
|---|--:|
| A `sync` that hands out 600 seeds, and what it sent | 1.1 s, 1.79 MB |
| The same, once the background work waits for it | 0.7 to 0.9 s, 0.95 MB |
| The next `sync` | 0.1 s |
| A guest's `get` just after `put --wait` under a new capsule, with a laptop running | 0.1 s |
| The same with every laptop shut, until it exits 3; and the next time | 3.5 s; 0.1 s |
| A sync of a gateway with no guest, before and after one was admitted | 434 to 439 bytes; 434 to 511 |
| What that gateway paid once, for the admission and the invitation | 1.8 kB |

The 600 handouts are 0.82 MB. The first `sync` sent them twice. I guessed that it asked the second archive while the first was still passing them on, and had it wait for that: 1.69 MB. Then I blamed the archive that only dials: 1.69 MB again.
A running laptop sent only 0.86 MB, which gave it away: the command's own node was doing the same work in the background.

## Sizes

`du` could have been answered from heads, but a head has no size, and an archive counts no bytes by producer. Folders are in sealed labels anyway. So it adds up a listing, and costs what that does.
For two stations with three days of a row a minute, that was 23 kB with a manifest, and 3,986 kB from the batches. By that trend, ten years of a station take 14 MB.
Totals in a manifest's pointers would be cheaper still, but they could count only what was saved, with every old version, and not what the names read as.

## Concurrent invitations

At first the one of higher rank won. That let [a narrowing be dropped](bugs/keys11-narrowing-loses-to-a-renewal.md), and [a removal widen a guest](bugs/keys7-removal-brings-back-a-wider-invitation.md).

| Option | Outcome |
|---|---|
| Intersect those whose authors are in office. | Removing the admin who narrowed still widens. |
| Intersect all that no other has seen. | A removed thief can narrow any guest for ever, by signing on an old past. |
| Intersect all, but for those whose author was known to be out when the others were given. | Chosen. One more `admit` after the removal ends a thief's say. |

Two patterns have no pattern as their intersection. So where they differ, the roster works out the list of its stations that all match, anew at each change.
