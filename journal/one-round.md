# Confirming a write in one round

Status: replaced by [sharing work among writes](sharing-among-writes.md). It is a model, and the product does not follow it.

## The problem

A write is confirmed by asking a quorum twice, and counting the archives that did not restart in between. That costs 2.5 ms of processor among 3 archives and 55 ms among 60,
and a second round trip on the radio. A prototype that took the receipts alone for a confirmation was 72% faster. We did not know if it was safe.

It is not. [The model](../experiments/model/receipts_model.py) finds a missed write within 77 schedules, among three archives and with no liar. The kind of story is this.

1. North signs for a write, and loses its disk.
2. It catches up from south and east, which have yet to get the write. It is now sure, and lacks the write.
3. South and east sign. The gateway has three receipts, and a read that hears only north is certain.

## The options

| | For | Against |
|---|---|---|
| Two rounds, as today | It is proved, and needs no memory. | It is most of a write's cost. |
| Receipts alone | It is the cheapest. | It misses writes, as above. |
| `Consulted`, which an archive sends ahead of its next receipt | It exists. | It goes to the first archive, which may be the liar, and the gateway never sees it. This was argued, and not modelled. |
| Comparing each receipt with its signer's last one | The last write serves as the first round. | The first write of a visit has none, and a solar station makes only those. This was argued too. |
| **Receipts that name each other's start numbers** | The gateway keeps nothing, and trusts no relay. | Each receipt needs a digest of the signers' start numbers. Just after a restart they differ, and the write takes two rounds. |

We modelled the last. An archive remembers the start number of each other that it has heard, and a question from one that is catching up counts as hearing it.
In the story, south's receipt names north's new start, and north's names its old one. So they do not agree.

## Groups

The same model has a group for each list. Receipts from all but one of its members confirm a write. Any other write goes to a majority, so each read must hear both: three of the group that are sure,
or four that are steady. A hand-over must also leave its proposal with four of the old group. Otherwise a gateway that asks only that group never learns that the list has changed.

## What it showed

`receipts_model.py check 600` played 600 schedules in each of 20 settings, and 60 in each of the three that have thirty archives. They have a liar, lost and restored disks, splits and racing hand-overs.
No certain read missed a confirmed write. The rule is the same for a list of any size, so one round also serves the design that keeps one majority.

`receipts_model.py omit` leaves out each part in turn.

| Part left out | Setting | The first seed that misses a write |
|---|---|--:|
| The receipts must agree | 3 archives | 76 |
| A question from one that is catching up counts as hearing it | 3 archives | 76 |
| Catching up carries what is held and not yet announced | 4 archives | 5 |
| A receipt names the lists that its signer knows | A list that grows | 49 |
| A read hears the group | 6 of 10 | 10 |
| It hears three of the group, and not two | 6 of 10 | 10 |
| A hand-over hears the old group | 4 of 9, with races | 24 |

**A guess that did not show.** We expected that a late question from an archive's earlier start could undo what a signer had heard since. With the last number heard in the place of the greatest,
6,000 schedules among three archives missed nothing. That is no proof, so the model keeps the greatest. The product's start numbers have no order, so it must take them only from an archive's newest connection.

**What is not modelled:** a stolen admin, forced removals after a disaster, bodies, shares, and a group that changes while its list does not. The liar hides writes, and never claims one that it cannot hand over.
The model says nothing of cost, so both designs must still be built and timed.
