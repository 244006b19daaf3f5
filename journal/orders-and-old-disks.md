# Orders and old disks

Status: current

A tester's scripts on real processes showed four faults in [orders](orders.md). Each was an inference that stood in for a fact. The options that lost were argued, and not built.

## An order under the floor

A docket's floor said that every lower serial had ended. Serials come from the clock, so a laptop that had once been a day fast, and was then restored, gave an order below the floor. Every mailbag dropped it, and `orders` had no line.

| Option | |
|---|---|
| Count serials from 1 | A restored laptop then uses the same ones again, every time. |
| List every order that has ended | The description grows for ten years, and crosses the radio at each change. |
| The laptop gives it again by itself | Take a backup with the order unsent, send it, and restore that 33 orders later. The disk is the same, byte for byte, and to give it again is a replay. |
| **Keep the widest stretches that no order had** | They are facts, so they can never cause a replay. They take up to 76 bytes for an admin, and only once 32 orders have ended. |
| **The laptop keeps an order whose end it was never told** | It is listed as `unknown`. That covers what four gaps do not. |

Writing the second showed another silent loss. Ends were trimmed by serial, so a late order that was refused left the docket in the very description that should have told of it.
They are now trimmed in the order of their ends, from the admin who has most.

## A lapse is no end

A gateway that heard of a removal ended its author's orders for good. One that heard of the removal and the restatement together kept them.
To make the lapse final everywhere, all would have to learn of a removal that the restatement may never have seen. So the lapse follows from the roster instead: the card sets such orders aside, and takes them back if their author is an admin again.
Fetching them again would have been less code, but archives have dropped them, and the laptop may be from a backup. The price is that a thief's flood leaves up to 64 lines in the docket.

## One import, several files

Sorting the files by their dates would trust clocks, and reading them twice fails for a pipe. So a gateway holds its mail until the last file has ended, and meanwhile only spools the files that a rehearsal says it would want.
Merely delaying the delivery was not enough: a thief's file would already have replaced an honest one of its name. If a file cannot be read, no order is carried out, since that file may be the one with the removal.

## An old card and a lying archive

Only the gateway's own archive reminded an old card. Now two others sign the gateway's nonce and description, or answer with the description that proves it old.

- Putting that into the answers to every session's challenge would have cost each gateway bytes, with orders or without. So it is asked only once an order, or the offer of a file, has come.
- A liar could swallow the gateway's answer, and then no honest archive would know of the end. So the gateway asks again after each end, the signers keep the description, and `sync` waits for that.
- Descriptions rank by their number of ends. An old card on which an order expires can tie, win by its serial, and so erase the only proof. A machine now keeps the loser too, until the winner has all its ends.

Three archives of 120 are no intersecting quorum. They suffice once the description has spread, and an archive that has just started signs nothing.

In the test of 10,000 gateways, an order of two settings now costs 986 bytes of radio, where it cost 755. A gateway that it does not name still pays 0.

The test of a card that is put back failed once, with its output lost, and then passed 184 times. Reading found a race that would fit: `sync` could end if an order came during its last review. That is closed, but not shown to be the cause.

## What stays open

An old card with an old courier's file and no link is in exactly the state that it was in when the file was new. Any rule that refuses the second import refuses the first.
A nonce would have to go home and back before each order, which is two trips, and the image could be taken between those. So the gateway carries the order out, and that is known issue T48.

So it does if the card is put back before three archives had the end, if all three that it asks have been cut off from that news, or if the image had a file whole and not yet delivered.

## Guests

The gate listed what a guest may not say, so each new message was open to it. It let through `Cut`, `Abort`, `Attest`, `AwaitAnnounced` and two queries that no read needs. It now lists what a guest may say.

A guest mirrors no batches, so its `sync` never met a sealed one. Archives know which handouts they lack, but one may lack what another has. So `sync` makes the check that `ls` makes, at the same cost, and they cannot disagree.
