# Logs of losses

Status: current

## The problem

A gateway told of its losses in a report at each visit. Archives stamped reports by their clocks, passed them on, and kept eight losses for each gateway. A review of `090a275`
counted 3,121 lines in that mechanism, and 38 bugs. Nearly all had one shape: a report is *state*, which a later one replaces, but a loss is a *fact*, which nothing may take back. So each fix kept one
more thing beside the latest report: a signed loss for each disk, then named objects, then an alarm. None of it had receipts, so a loss could go with the archive that heard it (W111), and
each laptop kept its own write-offs.

## Where in the log

| | For | Against |
|---|---|---|
| Save it as an object | No new format. | It needs a write and a fresh capsule, from the card that has just failed. A card that takes no writes would sign another at each start. |
| A batch with no objects, at the lost positions | It fills the hole, and the log stays one run. | That was our first plan. But the hole is what readers look for: they would have to read every batch to find it. And it forks the log whenever the object had been sent after all. |
| One batch for each loss, at a position that follows from the lost one | No state at all. | Each is a run of its own, and archives bound a producer's runs. A dying card could use them all up. |
| **A chain for each outbox, at positions that no object has** | One run for each card, which every list of runs shows. Order comes from the chain, and a copied card forks it as it does any log. | Batches with no capsule are a new case in the store, the publisher and couriers. |

We chose the last. The cases that it added were few, because `Batch::items` and `Batch::capsules` were already iterators, and are now sometimes empty.

An account has no era and nothing random. If the file of accounts is lost or cannot be written, the next start signs the same batch again, or a fork that says no less.

## What an account says

It repeats the last 16 stretches of losses, so that a reader mostly needs only the last one. It names the life of the last lost object, since an image of the card may give
that position to another. It also says what is only *unread*. We weighed leaving that in the health register, since it is state. But readers refuse for it, and only what is in the log is sure to reach them. It needs no
taking back anyway: it counts only for positions that no batch has.

A card that reads a rotten backlog can find thousands of losses, and most read errors pass. So it signs the first loss of a start at once, and all else when it has read its whole outbox, one account at a time.

## Health

Alerts already had a signed alarm with a serial, beside the unsigned faults of the latest report. Now the alarm is all. We did not sign the figures too: that would add 66 bytes to each visit of each gateway that has a backlog,
for numbers that no rule rests on. They go by their age, as sightings do.

A card with no clock that is put back before each export signs the same serial each time, and nothing can tell it from an old file (H73). So a courier's file now carries the standing alarms back, and the alert of a loss also ends when an admin writes that loss off.

## A write-off

It is a retraction of ids that are derived from the loss, as `settle` is. A new kind of deed would have needed its own rules for removed admins, and retractions have them.
An id has the hole's end and the named object's life, and not the hole's start. So it outlasts an image that fills the hole from the front, and does not cover a hole that has grown.

## What went

- The report's `takeover`, by which a new card gave up the last one's backlog. A backlog was never confirmed as replicated, and stops no read, so it is only called unsent (W142).
- The leniency for what a new card saves before it has heard of a loss. It could have lain in a drawer meanwhile, so reads exit 3 (W116). A card that syncs before it saves is not affected.
- Unsigned losses (W111). None can arise now, and those in old files are dropped, so no admin has to judge them. A loss that `090a275` signed becomes a batch with that very signature, since its digest serves as the id.

## A loss that a removal does not trust

We first let a suspect account say nothing, like any suspect batch. A tester then removed a gateway from a laptop with no link, just after its card had lost a file's latest version. The read that had exited 3 gave the older version in silence.
So did a loss that came while `remove` asked, or by courier afterwards. That was [W54](bugs/W54-removal-forgets-a-loss.md) again, and its rule is back: such an account adds its holes, and takes none away. The price is that a thief's account, if an archive takes it,
stops that station's reads until an admin writes it off. A suspect version costs the same for one name.

That rule went by runs, and left two ways to hide a true loss. A log whose first accounts were trusted counted as a whole, with any that a thief had added. And a cut-off trusts every account, since none has a time.
A later account can take back an earlier one in three ways: it calls the positions unused, it leaves out what was unread, or 64 empty ones push the true one out of what is read.

| | |
|---|---|
| A cut-off trusts no account | It mends half. Its accounts would also count as suspect objects, and fall under the archives' cap. |
| Ignore `unused` for every machine that is out | It mends one way of three, and retiring an honest gateway could stop reads. |
| **Read each account that could be a thief's by itself, without its `unused`** | Chosen. No account can then weaken another. The first 64 are read, since a thief's come after the gateway's own, and the last. After a cut-off an admin may have to write off a gap that never held an object. |

That was later tried on real processes, with a thief's 64 accounts and an online `remove --trust-before`, and it held. But `vouch --trust-before` after a *plain* removal named the thief's accounts too, and readers doubt named accounts only after a cut-off.
The loss was then hidden. Such a vouching now names no account.

## A sync waits for a loss to be announced

A test failed once under load: a gateway's `sync` had exited 0 after a loss, and the next read gave the older version in silence. The gateway waited for the announcement of its objects, and not of its accounts, so the read won a race of a few milliseconds.
On the small side of a split it would have won every time. Accounts are now waited for like any batch.
