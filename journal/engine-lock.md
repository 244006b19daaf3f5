# What an archive does under its lock

Status: current

## The problem

The engine is one state machine behind one lock, so an archive used about one core however many it had. Three
archives saturated at 3,000 to 4,000 gateways, a refill over loopback took 11 times a plain copy, and live writes'
p99 went from 11 to 550 ms during a rewrap.

We timed every hold of the lock, and had `perf` tell the samples under it from the rest
([experiments/engine-lock/](../experiments/engine-lock/)). Every run had seven cores of a busy Xeon machine, for
the whole fleet and the lab. A thread that holds the lock is often descheduled there, so the time held is more
than the CPU used, and varies more.

| CPU under the lock, ms | 960 gateways drain into three archives | The same, now | An archive refills with 2 million objects |
|---|---|---|---|
| Checking batches' signatures | 1,540 | 0 | 2,870 |
| Checking partners' receipts, and signing its own | 1,750 | 0 | 0 |
| Hashing bodies | 440 | 0 | 360 |
| Writing to the page cache | 1,040 | 1,010 | 420 |
| Asking SQLite | 1,160 | 500 | 60 |
| Waking threads | 350 | | |
| Asking how full the disk is | 210 | 240 | 180 |
| All | 10,240 | 5,730 | 4,420 |

## Letting go of the engine

| Option | |
|---|---|
| Check frames before the lock is taken | Not built. The bodies are staged in the engine, a receipt names its batch by eight bytes that only the engine can complete, and a stranger could have us check signatures that the engine would never look at. |
| Several engines, each with some producers | Not built. The roster, the connections, the log and its fsync are all shared. |
| Check many signatures at once, or only the last of a chain | Not built. The first accepts signatures that the strict check refuses, and the second stores and serves signatures that nobody checked. Either could split the replicas. |
| **Cut a rule in two** | The engine hands back a brief job, which the same thread does with the lock let go. A connection's later frames wait for it inside the engine, so a driver cannot get the order wrong, and the simulator delays these jobs like any other. |

Batches, their bodies, partners' receipts and rewraps are checked that way, and receipts signed. Threads are woken
after the lock is let go. And the index remembers SQLite's last 4,096 answers, with the gaps between rows that
they prove: most questions were about a capsule that had just been asked about, or a row that is not there.

Old and new in turn. "After" has a few unrelated fixes too.

| | Before | After |
|---|---|---|
| The drain (`crowd.toml`): lock held, s | 12.4, 17.0, 15.0 | 9.4, 7.8, 9.5 |
| Its archives' CPU, s | 21.1, 20.8, 20.9 | **22.6, 22.8, 22.3** |
| Its p99 over floor | 1.030, 1.032, 1.024 | 1.029, 1.028, 1.025 |
| The refill, s | 5.5, 5.3, 5.5 | 3.0, 3.1, 2.7 |
| Over a plain copy (target 2) | 9.0, 9.5, 11.5 | **6.3, 5.8, 5.3** |
| Its lock held, s | 5.0, 4.7, 4.9 | 1.6, 1.6, 1.3 |
| Its CPU, s | 6.3, 5.8, 6.1 | 6.8, 7.1, 6.1 |
| A fifth of the flood, on six archives: lock held, s | 3.5, 3.7, 3.4 | 1.8, 1.9, 2.0 |
| Its CPU a copy, µs | 1.71, 1.88, 1.72 | 1.90, 1.83, 1.82 |
| Its p99 over floor | 0.43, 0.48, 0.49 | 0.56, 0.49, 0.47 |

It costs about 8% more CPU, since the lock changes hands more often. Memory is as it was. A quarter of an archive's
CPU in a drain is now under the lock, where it was 42%, which should let it use about four cores. **We did not
measure how many gateways that serves:** seven shared cores run out first.

The refill still misses its target. Each connection checks one batch at a time, so three sources use three cores,
and six workers were no faster than three (2.9 s against 2.5, one run each).

## Live writes after a heal

We guessed that the rewrap held the lock. Moving its signatures out did not cure it. Setting each write's wait
beside the CPU, by quarters of a second, showed that the slow ones fell where archives fetch what was written on
the other sides of the partition: thousands of batches of one object. They are nothing to a line, so the window
let them all in at once. That filled the cores, and a relay and its receipt share a connection with them.

`heal.toml` is `revocation.toml` with 12 archives and a third of the writes. Each p99 is of 140 to 290 writes.

| | p99 during the rewrap, ms |
|---|---|
| Before | 678†, 655†, 414† |
| Signatures aside (the first three under `perf`) | 674, 493, 762, 973, 595† |
| A window that allows 20 ms of queue, not 600 | 302 |
| The same, for analysts too, and of at most eight requests | 391 |
| At most four, a rest as long as each took, and slower rewraps | 163 |
| **A pace of 1 ms for each request and each batch** | 151, 236†, 113†, 125†, 76† |
| 2 ms, and slower rewraps | 122 |
| The same, for analysts too | 661, 67† |

† On tmpfs, because other work on the disk was adding hundreds of milliseconds to some runs, before the heal as well.

A window reacts only after the first burst, which is the one that the p99 counts, and one small enough to help
would cripple a refill over a long line. A pace does not depend on the line (`copies/fetch/throttle.rs`). At 2 ms,
300 writes a second would by themselves be more than the pace, so it is 1 ms.

The price is that a catch-up can take up to ten seconds longer. Objects with fewer than three copies, a refill, and
the spreading in a drain are not paced.

The whole of `revocation.toml` is too much for seven cores even before its faults. In one run each, the p99 before
and during the rewrap went from 413 and 2,955 ms to 217 and 1,388, and the rewrap from 14.5 to 12.1 s. So the wait
is shorter, but nothing here shows that the target is met.

## Lookups in the index

A lookup that misses SQLite's cache and the kernel's still waits for the disk under the lock. Three cures were reasoned through, and none was built or timed.

| | Against |
|---|---|
| Keep the whole index in memory | A fleet that sends single rows has a batch for each, so it would be a table of objects in memory. |
| Answer `Cold`, as a read of a segment does | Six of the store's questions cannot fail, and would say "not here". A `put` looks up several rows as it goes, and cannot be left half done. |
| Answer `Cold` only to reads of history | SQLite cannot say whether a read would wait, so every lookup that the last 4,096 answers do not cover would go to another thread and back. |

## What is left

- Writes to the page cache are now the largest part, a sixth. To move them into the commit would turn a full
  disk from a refused batch into a failed store.
- One answer can bring 256 batches, so with few producers the pace is kept only on average.
- Answers to challenges, and the rewraps that come with a capsule, are still checked under the lock.
- Closing a connection looks at every open relay, and a welcome's summary at every producer (5% of the time held).
