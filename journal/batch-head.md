# A batch with a head

Status: replaced in part by [receipts that cover bases](receipts-cover-bases.md) and [sharing work among writes](sharing-among-writes.md), for what it only planned

## The problem

An archive must be able to tell the others that a write exists, in a way that they can check, without sending the write. Version 3
of the batch was signed whole, so the smallest proof of a batch's place was the batch: up to 256 KiB. Other work also needed room
in the batch: the outbox's id, a priority, a loss, and the base of a delta. Each earlier addition had taken a new version or a flag hidden in a random number.

## The options

| | Radio | Proof of a place | |
|---|---|---|---|
| Keep version 3, and send the batch as its own proof | 0 | 0.3 to 256 kB | Every archive would store a second copy of each run's last batch. |
| Sign the head as well as the batch | 64 B a batch, and a second signature | 180 B | A lone row would cost 9% more. |
| **The id is the digest of the head, which has the hash of the rest** | 0 | 179 B (measured, with a predecessor and an outbox) | Chosen. |

The hash of the contents is never sent or stored with the batch, since whoever has the contents can work it out. The head's fields come
first, so a batch and its head share one parser. The capsule is in the contents: nothing that has only a head can use it.

## The outbox's id

| | Bytes a batch | |
|---|---|---|
| A random number | 8 | Says which batches share an outbox, and no more. |
| The top bits of each position | 0 | Positions are shown in JSON, so they stay below 2⁵³. That leaves 20 bits for the id, and an upgraded outbox would have to move. |
| **The position at which the outbox began**, as a distance back from the batch | 1 to 4 | Chosen. It also shows a hole at the start of a log, which no batch did. |

## What is planned, and not built

- **A delta's base** will be an optional field with an odd number, since an archive that ignored it would sign for what it cannot give back.
- **A receipt for many batches** needs nothing here. An id covers its predecessor's, so a signature of an id and a position stands for a run.
