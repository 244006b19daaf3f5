# Manifests and repacks

Status: replaced in part by [reads that wait for less](reads-wait-for-less.md), for a read by id

**The problem.** [Walking back](skipping.md) cannot list a station, find an old file, or say "not found", without all its batches. And a day's 1,440 rows cost 0.6 MB to read, where they pack to a few kB.

## What a manifest holds

| Option | Why it lost, or won |
|---|---|
| The catalog's rows, on the librarian's word | About 150 bytes each (computed). But every name, size and time in a listing could be forged, each read would have to compare rows with real labels, and each new field of a label would change the format. |
| Only an index from names to positions | Nothing can be forged. But a listing needs a batch and a 2.4 kB capsule for each file: 11 MB for ten years of one station (computed). |
| **The gateway's own signed batches, with their keys, less the middles of files** | Chosen. It is about 360 bytes for each batch that is kept, and a librarian can only leave things out. |

A part that follows some that are left out is *widened* as it enters the catalog, so that it looks like one that the gateway had gathered. No rule of reading had to learn of manifests.

## In which order

The plan was a tree sorted by name. But an answer also depends on the file's other names, on lives, and on where forks and retractions lie, and all those go by position.
In the order of the log, a full leaf never changes, and "this stretch is older than the answer" is the same rule as for skipping. Each pointer has up to eight ranges of names, which is sharp for names that have dates.
For random names it says nothing, and a read then loads every leaf.

## Several librarians

The plan was that a second takes over the first's manifests. A root would then rest on a list of authors, and a theft would void work that others had built on.
Here each keeps its own, and checks the others'. Two cost twice as much, and a removal leaves nothing to work out.

A round is hourly, where the plan said every six. `ls --since` must fetch every batch since the last round, which for 420 stations is 8 MB an hour (computed).
So its goal of 2 s holds only just after a round.

## Retractions

A leaf that has a retracted object is read from its batches, so a record must say where its object is. For older records the librarian looks for the ids as it goes, and its root says where it found them.
A new record of that old kind makes it start again, so every command now gives places.

## The hash that a repack must match

| Option | Why it lost, or won |
|---|---|
| The label's digest | It is keyed with the gateway's secret, so no reader can check it. |
| A hash when the file is closed | A gateway does not know when a logger has finished with a file. |
| The watcher's fingerprint of the whole file | Whoever opened one label could check guesses at all earlier rows. |
| A running BLAKE3 | Its buffer would keep the last row in the gateway's memory. |
| A chain over the parts | The repack would need every part's length. |
| **A chain over the lines, in every 16th part** | Chosen. It is about 22 bytes in 16 rows, or 0.3% of their radio (computed). A backlog's few gathered parts mostly have none. |

It does nothing for binary records. The rows after a file's last checkpoint, eight on average, are still fetched one by one, with that day's capsule.

## What it gains

These are from a test build on a busy host, with a new laptop behind 20 Mbit/s and 50 ms.

| 420 stations, one day | Time | Received |
|---|--:|--:|
| The librarian's first round, on loopback, with no repacks yet | 47 s, and 42 s of processor | 199 MB |
| `ls --since`, just after it, twice | 1.84 and 1.95 s | 1.01 MB |
| Every station's last row | 2.7 s | 2.5 MB |

That round added 0.8 MiB to each archive. Listing everything had taken 166 s and 195 MB.

| One station, one year; one run of each | Time | Received |
|---|--:|--:|
| Its last day, which has no repack yet | 1.4 s | 0.57 MB |
| Its first day | 0.9 s | 0.05 MB |
| A listing of all its files | 1.8 s | 0.51 MB |
| `ls --since` | 1.0 s | 0.04 MB |
| `get -r` of the year | 6.1 s | 10.1 MB |

The year misses its goal. The last 92 days of the library took 2.1 MiB, so all of it needs about 3.4 s of the link, and 6.1 s is 1.8 times that. The goal is 1.3.
A later trace of an optimised build showed the link full from 1.8 s to 5.7 s, with the listing before that and the last day's batches after it. Each day cost a capsule, only for its first row, which was read from its own object.
Reading that from the repack too gave 5.1, 5.0 and 4.9 s and 9.1 MB, against 6.2 to 6.7 s and 10.2 MB. The earlier runs had less of the busy host, and the bytes explain 0.4 s. What is left is to fetch rows while the listing goes on.

## What was left out

- Rows that have no checkpoint are never repacked. The plan let an admin opt in, which would let a librarian forge them.
- S3 listed whole stations at first. It asks whether any other part has a file's second, which a widened part cannot say. [That is mended](queries.md#a-long-history).
- A bare id still lists every station.
