# Deltas

Status: replaced in part by [receipts that cover bases](receipts-cover-bases.md), for files that are `put` and for lost bases, and by [retracting what is named](retract-what-is-named.md), for retracted ones

## The problem

A file that gained one reading, and was not purely appended to, crossed the radio whole. With a year of five-minute readings in SQLite, HDF5,
a counted recording or a preallocated table, that was 570 to 920 kB a reading. The SQLite file had changed in 1.2 kB.

Three things make this harder than it is for rsync. The archives cannot read, so they cannot help. The gateway cannot read what it has sent, and must
keep nothing that opens it. And a file may have half a million versions, of which the last must still read quickly.

## What a reading costs now

TCP payload on loopback, for one reading added to 105,120, as the mean of three. Each was sent by itself, with a `sync`.

| File | Size | Bytes a reading |
|---|--:|--:|
| A CSV that is appended to, for comparison | 4.5 MB | 778 |
| SQLite | 5.2 MB | 1,125 |
| Records that are counted in a header | 2.1 MB | 1,219 |
| HDF5 | 1.7 MB | 912 |
| A preallocated table | 4.2 MB | 901 |
| A CSV that is slowly uploaded again in place | 4.5 MB | 2,666 |

The machine was very busy for the next two, and the build was not optimised. An SQLite file of 7 MB, with an index that each row changes at a random place, was `put` after each of 3,469 readings.
Each cost 1,632 bytes on average, merges included, where the whole file cost 1.3 MB. The last version then read in 0.07 s and a range of it in 0.02 s, against 0.10 s and 0.04 s for the first. The read that had to list the new batches took 0.78 s.
A sparse file of 2,000 MiB, changed in two places, cost 35.5 kB and 3.2 s a time. The gateway's peak memory was under 8 MiB, not counting its code.

## Finding what is the same

These were argued, and only the last was built.

| | |
|---|---|
| Keep the last version, and use zstd's `--patch-from` | The smallest deltas. But the card would hold the plaintext or its key, and memory would grow with the file. |
| Compare pages in place | One inserted byte changes every later page. |
| Cut where the content says, as restic does | Every byte of every photograph would go through a rolling hash, though it never changes. A change also tends to fall in a long chunk. |
| **Hash fixed blocks, and slide only over the new version,** as rsync does | Chosen. A file that never changes pays for two fast hashes and a CRC. The search slides only where a block is not in its place. |

Blocks have 512 bytes. A stream's length is not known in advance, so at 131,072 blocks each pair is joined, and both hashes were chosen to allow that.
A memo so never has more than 1.5 MB of hashes. The price is that a change in a file of 1 GiB costs a block of 16 KiB.

## Bounding the chain

`experiments/deltas/chains.py` plays a year of minutes. It is a model: a reading packs to 9 bytes, each delta has 400 more, and each sending 750. The last column is for readings of 60 bytes.

| Each version rests on | Mean bytes | p99 | Worst | Objects in a read, at most | Mean, wide readings |
|---|--:|--:|--:|--:|--:|
| Nothing, as before | 3,230,954 | 5.5 MB | 5.6 MB | 1 | 16,633,780 |
| The last | 1,159 | 1,159 | 1,159 | 525,601 | 1,210 |
| The first | 2,366,354 | 4.7 MB | 4.7 MB | 2 | 15,769,180 |
| The last, but every 64th is whole | 51,623 | 2.6 MB | 5.6 MB | 64 | 261,092 |
| Skip-deltas, base 2, as in Subversion | 1,244 | 1,726 | 4.7 MB | 20 | 1,779 |
| Skip-deltas, base 16 | 1,192 | 1,294 | 0.6 MB | 68 | 1,434 |
| Many, through an extent map that is merged by size | 1,902 | 2,337 | 1.4 MB | 36 | 2,274 |
| One, merged by size, 4 to 1 | 1,236 | 1,780 | 2.4 MB | 23 | 1,667 |
| **One, merged by size, 8 to 1** | 1,209 | 1,879 | 1.4 MB | 36 | 1,527 |
| One, merged by size, 16 to 1 | 1,199 | 2,059 | 2.3 MB | 59 | 1,433 |

The last read fetches 216 MB if each rests on the last, and 5.6 MB in every other row.

Skip-deltas do as well as merging while all changes are alike. But they go by count, so one large import would be sent again at each level, the first time within minutes.
Merging by size sends a byte again only as part of something eight times as large. An extent map needs no chain, but each version repeats the whole map, and an index that is
changed at random leaves thousands of extents. Any bounded chain has a rare large delta, because only the gateway can put a month's changes into one object.

The catalog has each label's base, so a reader opens the whole chain at once. A label has a hash of what its base's label says of the next. Without that, a thief
could list an honest base's id again, as a delta of something suspect, and so hide honest files even after its removal.

## Checking what is rebuilt

One hash of the file would check no range, and would fail only after the bytes had gone out. A tree of hashes would have to be sent with the first delta, at 160 kB a gigabyte.
So a delta has a CRC of each of at most 32 spans, which cost 128 bytes, and a reader rebuilds whole spans. Spans stop growing at 4 MiB, so a gigabyte costs 1 kB.
A CRC will do, since ids prove every byte that goes in. It is there for a wrong memo, two blocks that hash alike, and bugs.

## What the card may keep

A preallocated block with one new reading has perhaps 25 unknown bits, so its hash is as good as its contents. Keying the hash does nothing, since the key is on the same card.

| | |
|---|---|
| Keep the hashes only in memory | Each restart, and each `put` with no node running, would send the file whole. |
| Use blocks of 4 KiB or more | A commit touches three pages or more, and mostly blank blocks can still be guessed. |
| Delete the hashes with the file | It is done for watched files. Nothing tells a gateway that a file which was `put` has gone. |
| **Encrypt them under the file itself** | Chosen. The key is kept only under the hashes of up to 32 windows of the file. |

The next version has some of those windows, and finds them by sliding. A thief who has no version must guess a whole one. The same windows find a copy under another name, with no index.

Our first thought was windows of 4 KiB. But a memo is as weak as its weakest window, and a database has whole pages of schema, or of an index of times. So windows have 32 KiB where the file allows.
They are shorter in a small file, and in one that has changed in every long window, which then goes whole once.

## Replicated, lost and retracted

The simplest rule would be to rest only on what is replicated. But offline each version would then repeat all before it, and a file that began offline would go whole each time.
So a delta may rest on what is still in the outbox. It then goes in its base's log, and is not told of as replicated until that log's front has passed it.
Archives know nothing of this. [A field in the batch](batch-head.md) was planned, and would have shown them which objects are versions of one file.

A delta that follows a bulky base into the slow log would keep every later one there. So once the base is released, the next version passes over those that only followed it.

A retraction of one old version hides all that rests on it, since those have its bytes. That must not turn a live file back in silence, so the read exits 3. The gateway finds the
retraction in its roster, and sends a watched file whole at once. It does not if the latest version itself was retracted, as that is what the admin meant. For a file that nobody will send again, `retract --undo` spares the delta.
Forgetting every memo at any retraction would have been simpler, and would have had the whole fleet send its databases again.

A gateway now [hears of a loss at the archives](orphans.md), unless none of them remembers it. A write-off's ids say nothing to it. So a write-off also names a counter of the producer's, and a memo is used only while that and the gateway's own counts of losses are as they were.

## A week offline

Ten thousand deltas cost about 1 kB each, for 90 kB of readings. We first meant to save such a file only once an hour while the link is down. But a logger that empties its table
at midnight would then lose up to an hour of rows. We then built this: each state is saved and [held](gathering.md), and the last takes the place of up to 60, while the file has only grown. It cut 70 versions to at most 20.
But growth is no proof that nothing has gone. A database with a short rolling table beside a growing one lost rows that had been saved. So it was taken out again, and every state is sent. `experiments/deltas/gathered-states.patch` has the code.

## What testers found

- **`--watch-delete` deleted a file whose delta rested on a rotten base.** It found the bases through the delta's memo, which sixteen photographs had crowded out. It now finds them in the outbox (`verify::bases`).
- **A delta whose base was lost passed for another disk's version.** A version that a read passes over was excused from conflicts only if it was a part.
