# A card signs what it has not sent

Status: current

## The problem

A log that a more urgent one overtakes has no gap to show for it. Readers inferred such a backlog by subtracting: the last ordinal of a card, less
the lengths of its logs. `remove --not-stolen` subtracted too: the positions that a gateway had reported, less those of any run. Five bugs came of that,
each found on real processes.

| Bug | What went wrong |
|---|---|
| leat4 | A new card that had synced, and saved nothing, signed nothing. So the old card's backlog still seemed to be on its way. |
| leat5 | Subtraction gives a count and no place, so the missing object was put in the wrong log, and an older version passed for later than it. |
| leat6 | A restored card's file had the lost file's position, and was subtracted in its stead. |
| pool3 | The same, in the check before a retirement. |
| left14 | A file that is saved after a gateway's last report is in no sum at all. |

## What a batch says

Each batch of a card with several logs names what waited in the others: their positions, and the life and link of the last object. A reader looks only at
the last batch of each log, and asks whether that very object has come. Lives then say which versions are later than it, by the rule that losses had already.

| Option | Why not |
|---|---|
| Each log's end at the moment of signing | A batch's id must follow from what was saved. A jump foretells the ids of a backlog, and a second export must sign the same batches. Each miss would add a run. |
| Each log's end, compared only with runs of the same era | We began with this. But an era is given at signing, so a restored card sends its image's backlog in a new one, and all of that would be called lost for good. |
| An account whenever a backlog changes | That is a batch, three receipts and an announcement for each photograph that waits. And a reading could arrive without it. |
| **Positions and the last dot, noted at the save** | Chosen. The outbox keeps them beside the object's ordinal. |

The objects of one group name those before them in it, though their log may be written a moment later. If that write fails and the card then dies, a read
warns of an object that never was. Ordinals did the same.

## What a new card says

A card that is shown another's batches signs an account that it has taken over, with the era and ordinal that the other had reached. If the other signs more
in that era, as a clone would, the account no longer bears on it. An account adds a run or a fork, and archives take only so many. So there is none from a
card whose own batches will show the change, or that shifts its positions, or that is told of a crowd of runs. A restored card is shown all the other runs
only once it has its new era, so a gateway visits once more after that changes.

## Retiring a gateway

No report can prove that a gateway has nothing left, since it may save again a moment later. So `close` has it refuse to save, durably, and only if its outboxes
are empty. The word travels as the alert `closed`. Alerts are signed, are carried by couriers, and are outdone by a later card, so no new message was needed. It is a true
alert too, because a gateway that is closed and forgotten saves nothing.

An empty outbox was not enough. The archives may have lost a write, a delta may be an orphan, and the logger may have rows that no look has seen, so `close` refuses for all that `sync` does, with `--offline` too.
A later loss takes the word back. `--undo` first takes it back with a sync, and only then lets the card save.

`remove --not-stolen` of any other gateway signs a note of it, as a forced removal does of archives, and reads warn until `write-off`. It was at first a warning and no refusal,
so that a script which retires a gateway would still run. That stranded files, so it [now takes `--unclosed`](bugs/left14-retiring-an-unclosed-gateway-strands-its-files.md). We weighed a farewell that a gateway
signs on hearing of its removal. But a retired gateway is mostly switched off, and archives would have had to take batches from machines that are out.

The refusal beside a *reported* backlog stays, since it keeps a file from being stranded. It still subtracts, but no answer rests on it. The archive that is visited marks
a backlog whose unsigned positions some run has already, and nothing is subtracted from that. We first had the gateway say so. That failed while the lost card's holders were dark,
because only the announcements then show the fork. A courier's letter has no such mark. A laptop has no `close`, and its removal leaves no doubt.

## What earlier releases left

Each of these is one doubt on a station, which one `write-off` ends. A doubt for each name would have been exact, but a wiped card saves every file again.

- A card with several logs whose last batch does not say what waited. Keeping the subtraction for those would have kept leat5 and leat6 too.
- Two cards of the first release (K24). That release began each card at a random position, and named no batch before it, so only a clock orders their versions. Reads exit with 3.
- A loss that `313f794` reported with no signature, from a gateway that never ran again (W111). Each archive tells a new follower what its old file of reports has.
  That is hearsay, so it counts only while that archive is a member. It is no part of a certain read, so a laptop with no such file of its own could read before it is told.

## The cost

Bytes of TLS that a gateway sent over loopback, as the mean of ten where there were several. The two builds differ in other ways too, by a few bytes.

| | `412e7ab7` | Now |
|---|--:|--:|
| A `put --wait` of 50 bytes, with one log | 429 | 435 |
| The same beside a held-back file | 466 | 463 |
| The same with a new held-back file before each | 466 | 483 |
| The first `sync` of a wiped card that has saved nothing | 850 | 1,370 |

A list takes about 21 bytes for each log that waits. A batch that follows another on one connection leaves it out while it stays the same.

## The model

`testing/histories/src/unsent.rs` saves into four real outboxes, wipes and restores the card, and reads each name both ways. A read must warn if it is older than a
lost object that any later one shows, and must not if nothing is missing.

Its seed 85 gave an old version in silence. We blamed the old rule that all of a later card is later than the loss, and dropped it, since the card that signs last may be
an old one that was put back. The seed still failed. A lazy read took the two sides of a fork among accounts for twins, as neither has a new object, and read only one.
Seed 172 found that a restored card's backlog, at the same positions, stood for the dead card's.

The old rule then came back, for what the next card signs in a later era. Without it, every file that a wiped card saves before its first sync warns, and S3 refuses those after the
write-off. [A flag](shortened-on-another-card.md#a-card-that-lay-in-a-drawer) now tells such a save from the unsent backlog of an old spare that is put back, and the model excuses nothing.
