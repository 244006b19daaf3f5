# A scrub at the disk's speed

Status: current

## The problem

`verify` of 600,000 batches of one row each, 450 MB with their index, took 9.2 s, of which 8.7 were the processor's. A plain read of the same files took 0.8 s. The aim was half the disk's speed.

Each batch was parsed, which hashes it, and its row was then looked up on another thread. Each key's record was read in the order of its hash, which is a seek each.
The routine scrub also read a full archive at 16 MB/s whatever its disks were rated for, and did not say that a round then took twelve weeks.

## What was built

These are single runs on a busy machine, with cold files. Each row adds to the one above.

| | Seconds | Of the processor |
|---|--:|--:|
| Before | 9.2 | 8.7 |
| Batches are matched against the index's list of places, and rows are checked 128 at a time | 2.9 | 2.4 |
| A batch whose two records are intact is not parsed | 2.1, 2.4 | 1.6, 1.9 |

- **An intact record needs no parse.** Its checksum covers its offset, and its marker is its file's. No place is used twice, so it is what the index was given. Anything else takes the old way.
- **Keys are read from end to end first.** Their records are looked up by row only if that meets damage. This history has few keys, so that gain was not measured.
- **A scan's pages grow fourfold,** and not by one row. A run's rows come in one scan, where each two took a hand-off. That serves refills and listings, and was not timed.

| How the batches' rows are checked | |
|---|---|
| Not at all, since any read of the index proves itself | It is the fastest. But `verify` promises every byte, and rot in the index is news of the disk. |
| In the order of their keys, after the segments | Pages lie in the order in which they were made, so each would take a seek. |
| **A station's next 128, as its batches are met** | Chosen. It reads each row once, in about the order of the pages. |

With `testing/drivers/verify_speed.py`, three times in turn, `412e7ab7` took 10.8, 8.9 and 13.3 s, and `cc9b56eb` took 2.6, 1.9 and 1.8. That is 180 to 270 MB/s, and the processor is still the limit.
It is more than half of what a spinning disk reads, **but not of a solid one:** the plain read took 0.15 s there.

## The pace

A round lasts long enough that a disk is read for at most 150 TB a year. We cannot see the disks behind a folder, so each 20 TB counts as one. An interval below the default is the operator's choice, and lifts that limit.
So 8 TB take 19 days, 20 to 70 TB take 48, and 120 TB take 82, where the most that a step reads is the limit. The price is that rot in a large archive lies unseen for longer. `status` gives the round.

## What is left

- **One station's history still takes a seek for each batch,** since batches lie in their order of arrival. Only sorting each finished segment by station would cure that. It would move every place,
  on which cursors and the cold store rest, and was not built.
- Nothing here was timed on a disk that seeks.
- After a power cut, the index can name a seal that was erased. A scrub of intact key logs no longer notices. A read of that seal does.
