# Parts that own their state, and a store that does not wait

Status: current

## The problem

`Engine` had 503 methods in 68 files, and 36 of its 39 fields were open to all of them. Its nine modules called each other
in one cycle: closing a connection re-entered six, and a handler that indexed a closed connection would have panicked. None
of the crate's 17 tests could build an engine. And 125 calls to the store ran under its one lock, among them fsyncs, scrubs
and a whole rebuild of the index. One stalled write would have silenced an archive's heartbeats.

## The parts

A part is a struct with private fields. For one call it is lent a `Cx`: the time, the roster and the connections to read,
and a place for its outputs. What concerns another part is `News`, which the engine routes once the handler has returned.

| Choice | Instead of | Why |
|---|---|---|
| `Cx` borrows the engine's fields, through a macro | An owned context | The roster and the connections are then plain shared references, so a handler can send while it walks them. And parts could be converted one at a time, beside the others' old code. |
| A part reads another through a view that the engine passes in | Copying state by news | Claims are large, and a copy can be stale. |
| A parcel is taken through its steps by the engine | One piece of news for each step | The follower and the keys each have a say in the middle, and a refusal must still reach the frame's connection. |
| `Side` holds the publisher, the holder and the keys | The follower too | A gateway scrubs, and may follow. |

| | Before | After |
|---|---|---|
| The engine's methods; their files | 503; 68 | about 140; 15, all in `engine/` |
| Its fields open to the crate | 36 | 0 |
| Jobs that are closures over the engine | 6 | 0 |
| The reader's uses of the engine | any closure | 27 named questions |
| Tests in `sync` | 17 | 86 |

## The disk

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Every use of the store becomes a job | Some sixty rules ask the store something in mid-thought. Each would be cut in two, and each cached read would cost two changes of thread. |
| A second lock, for heartbeats and the roster | A heartbeat vouches for the have-list that went before it, and the cover check needs the roster at the moment of sending. |
| **A `Disk` that never waits** | Lookups in the index go round it. |

The store already had an answer for bytes that are far away: `Cold`, from a bucket. Now a read that the page cache cannot
answer (`RWF_NOWAIT`) is cold too. A job fetches it, and whoever asked tries again at `News::Warmed`. Writes queue in memory,
where reads see them, and a job or the commit makes them. A slow disk pauses the senders at 4 MiB. One that takes over a
second is stalled: we read on, so that heartbeats arrive, and decline batches at 32 MiB. A write for which there is no room
stays queued, and only puts its commit off. An index is rebuilt a step with each commit, newest segments first.

The simulator counts the calls that a disk could hold up, and fails a seed if an engine makes one. A third of its starts
find nothing in the cache. `mesh/disks.rs` freezes a real archive's file system, and waits for its heartbeats, a removal and `status`.

## Wrong guesses

- **That a cold put could simply be declined, and fetched again.** Storing a fork reads its twins first, and the answer had
  been forgotten by the next try. 6 of 300 seeds never converged. The parcel now waits.
- **That putting off a link changes nothing.** A courier's next large object takes the same temporary name, and a gateway
  with a full card deletes its original at once. The first could have linked the wrong bytes, and the second failed the store.
- **That bytes are all that a queue needs to count.** A flood of offers queues empty files. An archive reached 437 MiB.
- **That it would be no longer.** It is about 2,500 lines longer, without its tests: 1,400 for the disk, 850 for the
  context, typed jobs and routes, and 260 for the reader's questions. Deleted were the closures of `aside.rs`, `state.rs`,
  the indexing of connections, `Engine::store`, the reader's `with_engine`, the listing of spools on every offer, and the
  warnings in test builds.

## What still waits

A lookup in the index that misses both SQLite's cache and the operating system's still waits under the lock, so a disk that
hangs on *reads* can stop the engine. The cure is a cold answer from the index too, which turns a dozen questions of yes or
no into three-way ones. Off Linux, every read of the store takes a job. A large object makes about twenty such reads for
each 256 KiB.

No figure for speed or memory was taken for this change: the machine was at five times its cores.

## Test builds

`cargo test` compiles the planted bugs in, and used to leave such a build where the real program goes, with a warning.
Now `blindmesh` forbids them before it does anything else, and the tests run `blindmesh-planted` where they need one.
The fuzzer's ways in are behind a `testing` feature.
