# Segments are the truth, and the index is a hint that checks itself

Status: current

## The problem

An archive takes 2 million objects in a flood, with 5 µs of CPU for each. It keeps years of them, must
restart at once, and must never claim what its disk no longer has. Measured before the design, on
2 million objects of 256 B in commits of 1,000 (`experiments/prototypes/storage`):

| | Segments | fjall | redb | SQLite |
|---|---|---|---|---|
| Keyed by hash: CPU µs, bytes written an object | **0.8, 300** | 6.3, 864 | 28, 6,988 | 39, 17,805 |
| In producer runs | **0.8, 280** | 2.6, 709 | 2.9, 511 | 2.6, 709 |
| One flipped bit | must resynchronise past it | won't open | wrong value, silently | wrong value, silently |

A file for each object managed 7,000 to 12,000 a second. So bodies go in append-only segments, only large
objects get files, and SQLite keeps a row for each batch and none for an object.

## Choices

**Finding the next record after damage.** A fixed magic number lets a producer plant a record inside an
object. Fixed blocks, as in LevelDB, prevent that, but split each record, and lose the rest of a block. So
each log has a random marker, and it is in the file's *name*: in a header, one bad sector would cost the file.

**Every start begins a new segment.** No write follows a torn one, and a place never comes to mean something
else after a rollback. That lets a reader's cursor be a plain place.

**The index is never ahead of the segments.** The plan was to write rows at once, and at a start to drop
those past a durable watermark. But the saved runs would include those rows, and undoing that means
rescanning each such producer's history. Instead, changes wait in memory, and reach SQLite with the runs only
after the fsync that covers them: every 4,096 rows or 64 MiB. A start reads the runs, and then that tail.

**Rows are keyed by a batch's end,** because that is how a run names its tip and a batch its parent. Forks
and rot then split and join runs in place; nothing rescans a producer. Only batches that overlap keep their
objects' ids in the index, to count twins.

**Erasing overwrites a record in place.** Copying a log without it would free 1.2 kB a capsule, and move
every other record. Neither reaches the old blocks of a flash disk or a copy-on-write file system.
A seal that a power cut tore, or that rotted before an index named it, was in no row, and so was never erased. The
simulator found that in 11 seeds of 600. So whatever is no intact record is wiped as a key log is indexed, unless it
looks like a capsule, which has the recovery seal, or is too long to be a tear.

## Wrong guesses

- *A checksum on each row makes SQLite safe.* A test that flips bits in the index file got "no such capsule"
  for one that was there: a flip can hide a row while all the rest stay intact. Each row now names the next, so
  a read proves absence too.
- *A checkpoint is too short to matter, so one commit can carry it.* It takes about 50 ms. At 300 batches a
  second that stalls 0.7% of the time on each of three archives, which is inside the slowest 1%. Archives and
  analysts now write it on a thread of its own. In three alternating runs of 30,000 one-object commits, on a
  busy machine, the worst commit took 156, 51 and 56 ms with it inline, and 9, 11 and 25 ms beside it. The
  99th percentile was noise (6.4, 0.5, 0.5 ms against 0.5, 1.5, 3.5 ms). Gateways and the simulator keep it
  inline, to save a thread and to stay deterministic.
- *Then every checkpoint can wait its turn.* The model test found rot, restarted, and saw the batch claimed
  again. A checkpoint that records rot is written before the commit reports it.

## Figures

`cargo run --release -p blindmesh-store --example history`: 420 producers, 57 objects of 50 B a batch, a commit
every 100 batches. One run each, on a shared 32-core machine, with a warm page cache and an fsync of 0.1 ms.

| Objects | Open after a kill | Open again | Peak RSS, after a kill / again | A put | Index | Rebuild |
|---|---|---|---|---|---|---|
| 20,000 | 20 ms | 1.4 ms | 6.5 / 5.6 MiB | 11 µs | under 1 MiB | 0.02 s |
| 200,000 | 56 ms | 1.9 ms | 8.9 / 5.6 MiB | 15 µs | 2 MiB | 0.09 s |
| 2,000,000 | 78 ms | 1.4 ms | 9.9 / 5.4 MiB | 20 µs | 13 MiB | 1.2 s |
| 20,000,000 | 43 ms | 1.6 ms | 8.6 / 5.4 MiB | 29 µs | 115 MiB | 22 s, in 12.5 MiB |

A flood of 2 million objects of 256 B, in batches of 1,000, cost 0.17 µs an object in `put`, and 1.6 ms for
the median commit of 8 batches. A put is one `pwritev`, and a commit one `fdatasync`. The store adds 42 B to a
batch in its segment, and about 340 B in the index: nothing in a flood, but a lot for batches of one.

Six bugs were planted by hand, here and in the tier: five left out a sync or its clean-up, and one trusted
"not found". A test failed for each.

## The rules, as they were built

Append-only segment files with checksummed records and group commit are the truth. Indexes go by
producer and position, can be rebuilt, and stay off the commit path; an archive needs no index by
hash to do its job. Damage costs the damaged record and no more. Seals and notes live apart,
so they can be erased. Finished segments never change, so they can move to object storage. An analyst's
catalog is SQLite, clustered by producer; building a by-hash index row by row would write 10 kB an
object, so it is built in sorted runs. After a failed fsync, acknowledge nothing that it covered; nor
after any fsync, unless the file's name still leads to it. **What was confirmed is known to have been, whatever one thing
rots:** how far the outbox reaches, what it has lost, and which large files have rotted are each written in two places, and
only a log that stops short, beyond its noted reach, is taken for torn. That note is durable before a save is confirmed.
If the disk takes the save and refuses the note, the save fails, though it may still be sent. `disk_errors` then stands, and nothing more is saved until the note is written.

An archive notes each position that it holds in `data/held`, before it signs for it. It drops nothing, so whatever is noted there and is not held is
damage, even after a crash or without the index. Across a fork it notes how many different objects each position has, so neither side stands for the other.
It notes the lives of each producer's last 256 stretches too, so a side that comes after the other was lost counts as a second.

**A producer deletes saved data in one place, and by id.** Whatever the outbox's cursor passes is read again, before it is called replicated. An object may go if a batch with three
checked receipts names it, if its bytes fail their check, or if the operator has written it off. A log with any other is *set aside*, as `outbox/aside-NAME`, and what is intact in it is sent at its old position.
A read error is not rot. It is waited out for three seconds. Then later data goes past it, and the file is kept and tried again, at each start and each sync, and after pauses that grow to an hour.
`saved_lost` stands meanwhile. The two copies of a capsule are a sector apart, and a log in which anything is harmed takes no more saves.

A disk that stalls must not make a machine look dead: heartbeats, roster news and `status` go on, and batches are declined once
32 MiB wait for it. An archive serves while it rebuilds its index. It claims only what it has found so far, says that it is
catching up, and fetches nothing until it is done.

## What is left

- A start still looks at the name of each segment and large file, to claim none that is gone. With 10,000
  large files it takes 16 to 21 ms, so a year of 12 MB objects would add about a second.
- A rebuild reads every local segment, and the node waits for it. It checks only the length of a large file,
  so one that was known to be rotten is claimed again until it is next read or scrubbed.
- If a batch's own record rots, its bodies are unreachable until another archive sends it again.
- A put costs time in proportion to the batches that share its positions. A member that signs thousands of
  forks of one position makes its own puts slow, and the archive's other work waits behind them.
