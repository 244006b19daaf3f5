# A read waits only for what it needs

Status: current

## The problem

While a storm drained, one small read in a hundred took from ten seconds to a minute. Traces of each read's stages, and of each query, showed that it was waiting for work that it did not need.
An unknown id listed the whole mesh. Every read waited for the whole catalog. Nothing remembered that an archive had fallen silent.
A first prototype cured reads by id, but left reads by name at 5.6 s.

The floor is one round trip by id, since the roll call and the object can come together. By name it is three for a station that the laptop has not listed: its batches, their capsules, and the body.

## What was built

| Switch | Change | Where |
|---|---|---|
| `find` | An archive finds an id, and one reply has the batch, its capsules and a body of up to 32 KiB. A roll call that names no producer runs beside it. | `reader/by_id.rs`, `store/ledger/ids.rs` |
| `silent` | The engine knows which archives owe a word. Those are hedged at once, and a step that a read can do without gives them 0.6 s more. | `sync/query/mod.rs`, `reader/hedge.rs` |
| `likely` | An archive that claims a batch is asked before one that does not, even if it was slow a moment ago. | `reader/hedge.rs` |
| `station` | A read takes its own station's batches into the catalog, ahead of the loop. | `reader/indexer.rs` |
| `ahead` | What the have-lists show of a small station is listed during the roll call. | `reader/open.rs` |
| `pieces` | The short runs of a log are fetched side by side. | `reader/whole/fetch.rs` |
| `runs` | A station is listed, and not excerpted, if it has under 256 positions for each of its runs. | `reader/excerpt/view.rs` |

Some smaller changes have no switch. Narrow roll calls no longer share a call with wide ones. Small objects are fetched apart from large ones, and pass the throttle's queue.
An excerpt with no manifest takes steps that grow fourfold, and does not search for a second witness where the have-lists show none.

### Why no shortcut hides anything

- **`Find` proves nothing by a miss.** The laptop checks the batch's signature, the bytes against the id, and the header against the producer. Anything else goes the old way through the logs, and only that says "not found".
  A delta, or an object of a machine that is out, has its own station checked as before. The warnings come from the roster after the roll call, as they did.
- **Keys are given as for `Capsules`.** An archive that may have missed a removal leaves them out. A guest names itself in the query, and gets only handouts, even through a go-between.
- **Pieces go by positions, so a fork or a lie can mislead them.** They only fetch early. The old steps follow, and decide what is missing.
- **Silence ends no wait for what is announced,** and no roll call. It only ends the wait for a claim, which used to end after two seconds.

## What the tail by name was

We guessed that it was a dark archive being asked to witness a head. With silence remembered, the slowest read still took 19 s, and 5,186 of 7,698 questions for heads were answered with "missing".

**In a storm a log lies in dozens of runs, each on a few archives,** since spreading waits for first copies. No two archives had all from a tip to its start, so each head was a vain search of the mesh, and an excerpt made one for each run.
A plain listing fetched the same runs one after another, which took 25 round trips in one read. `pieces` and `runs` are the answer to that.

Another wrong guess was that two answers on their way at once showed a slow link. A frozen archive that is overtaken looks the same, and made the next hedges wait for any bytes at all. The second answer must now take a second too.

## The index of ids

| Option | Verdict |
|---|---|
| A map in memory, as in the prototype | It grows without bound, and is rebuilt from every batch at each start. |
| A row for each object | Ids are hashes, so each object would dirty a page of its own once the index is large. That is paid in the drain. |
| The station and position inside the ids that users see | It needs no index, but changes every id that scripts have kept. |
| **Stretches of 65,536 ids, dealt into 1,024 buckets** | It takes 14 bytes for each object, and 1,536 changes of rows for a stretch. It shares the index's checkpoints and rebuilds. |

Only the last was built, so the others have no figures. A lookup reads one bucket, and stops after 268 million objects. Objects that an archive had before this release have no hints until its index is next rebuilt, since that would fetch a whole cold store.
Those are read the old way. Hints of batches that an archive has shed stay until then too.

## Measurements

Each figure is one run of a debug build on packet links, on a host whose load was four to six times its cores. So trust only large differences. The first row is a release build of `c534f80c7`.
Pairs are the median and the p99 in seconds, with the command's own start. Round trips were 50 to 90 ms. No read was refused in any run, and every read by name was certain.

| `experiments/reads/by-name.toml`, at 15 reads a second | |
|---|---|
| Before | 0.52, 36 |
| Without `pieces`, `runs` and the two changes to excerpts | 0.27, 14 |
| Without `runs` | 0.68, 11 |
| Without `pieces` | 0.46, 3.6 |
| **With all** | **0.34, 1.5** |
| With all, at 100 reads a second, while the host's load was 180 | 1.0, 28 |

| `experiments/reads/by-id.toml`, at 28 reads a second | |
|---|---|
| Without `find` | 0.32, 7.1 |
| **With all** | **0.23, 0.93** |
| With all, at 100 reads a second, while the host's load was 180 | 0.66, 3.0 |

| The slowest read of a small file | Without | With |
|---|--:|--:|
| `station`, while the same laptop lists 800,000 objects of another station | 20 | 0.15 |
| `silent`, just after an archive has frozen with a batch that only it has | 4.1 | 0.82 |

`likely`, `ahead` and the changes with no switch were not measured by themselves. The rule for a slow link changed after all but the run by name at 100 a second.
`experiments/reads/play.sh` plays both workloads at 100 reads a second, and `switches.patch` there turns each change off and records the traces.

## In turn with the last release

Release builds without LTO took turns on 32 AMD EPYC cores, each with its own lab. Both workloads ran at once, at 100 reads a second, with the flags of `play.sh`. That script itself has still not been run.
The machine was not idle: [`national-small`](start-without-the-wait.md#the-small-national-storm-in-turn-with-the-last-release) was finishing beside them, and in the third run of `9ccf95d6` it was draining.
Our own time limit ended that run by name after it had converged, so it has no figures and no verdict. No other run broke a promise, and all of their reads by name were certain.

| | By id, `412e7ab7` | By id, `9ccf95d6` | By name, `412e7ab7` | By name, `9ccf95d6` |
|---|---|---|---|---|
| Median read, ms | 184, 187, 183 | 109, 108, 108 | 191, 177, 198 | 132, 137 |
| p99 read, s | 1.66, 1.77, 1.55 | 1.13, 1.04, 1.14 | 6.97, 7.36, 8.86 | 1.06, 0.81 |
| Longest read, s | 13.1, 4.5, 7.3 | 1.7, 1.6, 1.5 | 35.1, 34.8, 32.2 | 1.8, 1.4 |
| Refused, of 2,874 by id and 4,026 by name | 0, 0, 0 | **4, 3, 3** | 0, 0, 0 | 0, 0 |
| The drain's p99 over its floor | 1.25, 1.30, 1.30 | 1.31, 1.36, 1.27 | 1.12, 1.16, 1.14 | 1.18, 1.15 |

The medians are under three of the shortest round trips, which are 50 and 54 ms. The times leave out the refused reads, so the longest read by id flatters the new build.

## The refused reads

We guessed that a shortcut gave up too soon. It was no fault of the reader's. Each refused object had all three of its copies on the four archives that had gone dark.

A live write goes to the nearest archives, which here are those four, and no other fetches it while uploads arrive. `412e7ab7` placed copies alike: in one traced run of each build, 422 and 1,931 objects had only those signers.
But its archives then asked the gateways for whatever no live archive had, and [darkness now sends nothing again](asking-what-is-lost.md). Each figure below is one run of `by-id.toml`, or of a shorter form of it, mostly on a host whose load was over 100.

| Build | Objects with no live copy |
|---|---|
| `412e7ab7` | 0, 0, 40, 50 |
| The same, with the gateways cut off too | 262 |
| Before the mend | 285, 288, 300, 1,851, 2,604 |
| A first form of the mend, which sent only to the far standby, and not if that was late | 0, 800, 1,193 |
| With the mend, at a load of about 50 | 22 |

**The mend** is one that [was once only argued](placing-first-copies.md). If all three signers are neighbours, and a quarter of the archives are far, the first archive then sends a far one the batch too. Nobody waits for that, and the far archive would have fetched it later.
To make the third signer a far one would have added its round trip to every live write.

In its one run, a test build refused one read of 2,874, and the p99 was 1.3 s. What was replicated in the last moment before the fault still has only three copies.

The mend rests on distances, which come from a few heartbeats. On a starved host they are noisy, and an archive may find none that is far. That is our guess for the runs with over 500, in which whole backlogs of one or two gateways stayed among neighbours.
Declared sites do not depend on it. And if a third go dark at random, about one object in fifty that has only three copies has none in reach, whatever the placement.

The slowest reads had two causes. An id that no archive finds has the laptop list every station, which slowed its other reads for seconds. And in runs with no such id, most reads of over a second came 25 to 29 s into the storm, which is when archives begin to fetch further copies. Neither is mended.

## One way to fetch a log

`fetch/archives.rs` now builds every query for batches, chooses the archives and checks the signatures, for listings, excerpts, the admin and couriers. It needs no key and no catalog, so a reader that cannot be opened holds up no removal.
A review had hoped to save 1,700 lines. It saved none: the modules that it named mostly decide what to fetch, and what a hole means, and those rules differ.

## What stays open

- The target is a median of three round trips and a p99 of one second, at 100 reads a second. The p99 was over that in four of five runs, and `churn` and `rough-storm` have not been played.
- The run by name at 100 reads a second was not traced. Its tail may be the starved host, or reads of one station queueing for its turn at the catalog.
- At 15 a second, the slowest reads left were of two kinds. Some waited 0.85 s for an archive that had just frozen with a batch of their station. Others walked an excerpt to an old file of a station with no manifest.
- Capsules could come with their batches, as they do for `Find`. That would save a read by name one round trip.
