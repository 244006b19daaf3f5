# A share of the time for chores

Status: in use

**The problem.** Under overload the mesh [collapsed, and stayed so](bugs/crest1-mesh-collapses-and-stays-so.md). Three chores go through the producers: the census, the review of a share, and the search for what is stranded.
Each had a pause, counted from its start. When most peers looked dark, a round outlasted the pauses, so every round did all three. Heartbeats then came too late, and the peers went on looking dark.

All figures are of one run each, on a busy machine. They show whether the mesh recovers, and are no benchmark.

## The options

The model tester `brink` tried each of these alone, on 100 archives with 6,000 producers. Half of the archives were frozen for 40 s, and the mesh was judged 150 s later.

| Change | Archives heard, of 100 | Connections ended in 10 s |
|---|--:|--:|
| None | 1 to 7 | 2,853 |
| **The three chores get a tenth of the time** | **99 to 100** | 141 |
| The driver rests after any long tick | 72 to 100 | 146 |
| The socket is read again before a close | 1 to 2 | 320 |
| Our own lateness is added to the silence allowed | 1 | 2 |
| A silence of 60 s is allowed | 1 to 2 | 53 |
| Redials back off to 30 s | 1 to 5 | 2,490 |

[The patch](../experiments/overload-switches.patch) has them all, for `2e17df333`. Patience stops the redials and leaves the mesh as deaf, so the dropped connections were a symptom. The budget alone still held the lock for up to 10 s at a time.

## What was built

- **Slices.** Each chore keeps a backlog of producers, and works it off for 5 ms at a time. The functions that do so take a `Slice`, which only the account of time can give. The summary, the remembered runs and the count of shortages go the same way.
- **A fifth of the time,** with two seconds' worth saved up, so that one census of a large mesh hardly rests. No other share was tried. A rest is 5 s at most, since a freeze in the middle of a slice looks like a slow slice.
- **Time, and not a count.** A producer costs a microsecond or a thousand, by its forks and the processor. So the engine is given a stopwatch, which is its only look at a clock during a call. With one that stands still, as in most tests, each chore is done at once.
- **What has changed.** A producer that is below three is no longer counted at every census: 256 take turns. A list that comes again marks only what differs. An alarm goes by when its tally last held, so a late count makes no object late.
- **`status`** takes slices too, and lets go of the engine between them. After two seconds it answers, and says `unsure`. An old count never passes for a fresh one.
- **Lateness is not blamed on peers.** An archive holds no silence against a peer for a time in which its own housekeeping stood still. A new connection that is never answered gives the next one twice as long.

The last five were not measured apart from the budget.

| 36 archives at 0.03 cores each, 4,000 producers, debug builds | `2e17df333` | Now |
|---|---|---|
| Half are frozen for 40 s. Archives heard afterwards | 1 to 3, at 100 s | 36, at 60 s |
| 300 gateways storm for 60 s. Archives heard afterwards | 1 to 3, at 120 s | 36, at 100 s |
| The storm goes on. Objects replicated, of 12,000, after 1, 2, 3 and 4 minutes | 238, 238, 238, 238 | 122, 937, 2,459, 6,600 |
| Archives heard at the end of that | 1 to 2 | 26 to 30, and none is called dark |

The first row's "now" had only the slices of the three chores, and the lateness. The command is the script's, with `--archives 36 --producers 4000 --gateways 300 --cap 0.03`. It fits six cores.

## Taking fewer uploads

A fast archive once had 2,027 connections, and nothing bounded the batches that awaited receipts. It now begins no upload while 256 have waited for two seconds. The driver already had a queue for uploads that it has no memory for, which costs the radio only reports of progress. So this just sets that queue's budget to nothing.
A batch that has waited for 30 s no longer counts, so none that can never be finished shuts the others out. While ticks are very late, the budget is at its least.

A plain limit on batches in flight lost, on paper: a healthy archive has thousands of tiny ones, and a thin line is full with ten. Only their age shows a queue. **This rule has a test, and no measurement.** The runs above have too few gateways for each archive to say what it gains.

## The simulator

`testing/sim/src/processors.rs` makes work take time: each look at who claims a producer costs half a millisecond, and whatever happens to a busy archive waits. So any new pass over the producers is charged, whether or not it is a chore.
Its first run found one that had been missed. Remembering the runs still held the engine for 3.1 s, once a minute.

## What stands in the way

- **Heartbeats still go through the engine.** Its queue is now short, but under a lasting overload some are late: a fifth of the peers, in the last row above. Their copies stop counting meanwhile. To answer them outside the lock would need a thread that owns the sockets, since the workers block on that lock. A hung engine must still stop counting, too.
- **The first two minutes of that storm replicate little.** The archives had up to 6,165 connections, for 630 pairs and 300 gateways. We take those for gateways that dial every archive when the check at their start is slow, and did not trace it.
- **An archive that is short of processors asks no gateway to move.** `holder/bookings.rs` looks only at the line. `Holder::intake_bytes` now knows when to.
- **Dials pile up at a frozen archive,** a dozen from each peer, and it shakes hands with all of them when it wakes.
- An archive that keeps everything still makes a whole summary for each lot of visitors, and ranking the producers to fetch is not sliced. Each has a pause that grows with the producers.
- Neither hard workload has been played since, and `churn`, `rough-storm` and `national-small` were not timed.
