# Skipping

Status: current

**The problem.** [Lazy laptops](lazy-laptops.md) still listed a station's whole history at its first read: 0.47 MB for each day, so 4.0 s and 3.3 MB after a week, and 1.7 GB after ten years (computed).

**What it gains by itself.** With a year of a row a minute and no librarian, a new laptop's first `get` of the last day took 1.4 s and 0.60 MB, and that station's last row 0.66 s and 0.02 MB.
Each is one run of a test build, behind 20 Mbit/s and 50 ms, on a host with twice as much work as cores.

## Where the fetched batches go

| Option | Why it lost, or won |
|---|---|
| Into the laptop's store and catalog, as before | A read on Monday and one on Friday leave two runs with a hole between them. Runs would pile up, a listing with no link would show files with gaps, and `remove`, pins and S3 would all have to know which parts can be believed. |
| Nowhere: a second, simpler resolver for the easy case | Two sets of rules would drift apart. Three other changes to the rules landed while this was being written. |
| **A catalog for one read** | Chosen. The same `resolve` judges it, and nothing is left behind. |

The cost is that a second read walks again, though from memory if the node is still running. So once a station's reads have walked as far as one listing would have, the laptop lists it. That bounds the waste by about two.
A station with 256 objects or fewer to fetch is always listed.

## When the rest cannot matter

The plan was "one run, one era, new labels, a member, and no record that names a skipped position". Over ten years hardly any station would stay within that, so each part became a rule of its own.

- **Several logs.** A gateway has one for each priority. Ordinals order them, so each log is walked until it is below the answer.
- **Twins** come of ordinary failovers. A side run is compared with the main one, and is dropped if it only has the same objects in the same era.
- **A new card** is another era. Its predecessor's log is skipped if lives show that it had heard of that log's end.
- **A replaced gateway** is skipped if the roster named its runs before it admitted the next. Its suspect batches are always fetched.
- **Old labels** needed no condition. A takeover now makes the *older* file warn, so nothing earlier can change a read of the newer.

No hash shows that a batch far back is on a run, short of fetching all between. So the head of a run's first batch is asked of two archives.

## What the model found

`blindmesh-histories --lazy` signs a finished history's batches, and compares every lazy read with the whole catalog's, while an admin retracts things and cuts off a thief. It found three faults in my rules.

| Fault | Cause |
|---|---|
| An old version of a removed gateway's file | Such a file gives way to an earlier version if it has a gap. Its unread start looked like one, and the earlier version, being whole, ended the walk. |
| A thief's batch read as true | It was a twin of another suspect batch, and so was dropped before the suspect were marked. But a manifest had it. |
| No warning of lost objects | The rules for holes depend on runs being split at each fork, as a store keeps them. |

One more failure was the model's own: it trusted all that lies behind a tip, where the product stops at the tip's start.
After those, 600 new histories made 52,712 lazy reads, of which 14,473 did without some batch. All gave the same files, and the very same warnings. The next 400 found a fourth fault: no warning that retracted rows had been saved again, where the earlier file had been renamed. So there may well be a fifth.

The model has one log and no deltas. Its logs are also shorter than a life, so near a fork it shows only that nothing is skipped wrongly.

## What it can miss

A whole catalog warns if a life could not name the one before it, even on one card. If that break and the older version are both in the skipped stretch, a lazy read does not warn. It gives the same bytes.
The same holds if a running process was copied, and the two copies only ever wrote to different logs.

## The rules, as they were built

A read's cost must follow what it reads. So a station with a long history is read from an **excerpt**: a catalog that is made for that read, and judged by the same rules as the laptop's own.
An unread stretch of a log cannot change the answer if it was all saved before the answer's last object. That is so if it has the same era and lesser ordinals, if lives prove it, or if the roster named it before it admitted
the answer's gateway. No fork may lie beside it, and no retraction that could matter may lie in it. An answer with a conflict, an heir or a loss needs everything. Where any of this is in doubt, the station is listed whole.

## A bound on bytes was a bound on speed

The test of a new laptop's first read allowed 0.9 MB, and failed once in a full run, at 918 kB. With free cores, 15 of 16 reads took 0.60 MB, and one 0.92.
With twelve meshes on three cores, 11 of 15 took 0.92 MB, and the worst 1.24. Steps of 0.32 MB fit a request that is slow, and is asked of another archive too; that was not traced further.
So the bound now allows for three answers, 1.8 MB, where the whole history is 2.8. Two bounds on reads through repacks were raised for the same reason, from 45 to 75 kB and from 225 to 450 kB.
Those reads took 22 and 160 kB in each of ten runs, and one day without a repack would still fail either. Counting each answer once would allow tight bounds, but `status` counts only bytes.
