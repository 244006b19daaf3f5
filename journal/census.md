# The census counts runs, and a heartbeat answers our own question

Status: replaced in part by [what archives say](chatter.md), for how often archives ping each other

## The problem

With a third of the archives dark, objects can drop below three copies unnoticed. Each of 38 archives and
analysts must know every object's live copies within 30 s, over 2 million objects, while an idle archive
spends under 200 MB a day. Receipts cannot say: they stay valid after the disk that signed them is gone.

## What is counted

Only the last row was built. The others are arithmetic.

| An archive states | Size, at 2 million objects | A census |
|---|---|---|
| Its ids, or a bit for each | 64 MB, or 250 kB and an agreed numbering | Grows with history |
| A Bloom filter, 1% false | 2.4 MB | Grows with history, and counts copies that are not there |
| A hash tree, compared pairwise | Small | Says that two differ, and not how many hold each object |
| **Runs of chained batches** | About 120 B a producer, sent as changes | Producers × archives |

A run's tip commits to the whole run, so a claim counts only along the chain behind a batch that we have.
Measured on real processes, with 420 producers and 30 archives. Each figure is for a whole `status`, which
takes a census afresh. The machine was shared, with a load of 50 to 130 on 32 cores.

| Objects | CPU of an archive | CPU of an analyst | Median wall time, with the command's start |
|---|---|---|---|
| 20,160 | 8.0 ms | 8.5 ms | 12 to 13 ms |
| 200,340 | 8.0 ms | 8.0 ms | 18 to 21 ms |
| 2,000,040 | 5.8 ms | 6.8 ms | 8 to 9 ms |

`cargo build --release && cargo run --release -p blindmesh-lab --example census`

## At 10,000 producers and 120 archives

A census made several lookups in each of 120 lists for each producer, every two seconds and for each `status`. In the national storm that was about 0.4 s a call, and 27% of an archive's processor time, under the engine's lock.

Taking it on another thread would have needed a copy of all the lists, and saved no work. Instead the claims keep an index from each producer to its few claimers, with the version at which that last changed.
With the index alone, a whole census takes about 100 ms in a development build. With each tally kept until its producer changes, it takes 5 to 10 ms. A producer that is scarce, or of which the store lists more than it claims, is always counted.
My first version kept no tallies, and only skipped the quiet producers. That forgot what others had shown of a twin, and left `status` as slow as before.

The review of a share has more inputs than claims: rooms, timers and who is dark. So it does not try to know what has changed. It takes the producers with news, and 500 of the others in turn.

## What makes an archive live

- *A signed time* needs clocks that agree. A wrong clock would keep a dead archive live.
- *A signed counter* survives wrong clocks. But a node that has just started cannot tell a fresh one from a
  replay, and a restored archive repeats its own.
- **The answer to our random ping**, good for 20 s from when we *asked*, by our own monotonic clock, has
  neither fault. Over TLS it needs no signature. An archive that we cannot reach signs our nonce and the hash
  of its list, through a third, who can drop that but not alter it.

The price is a ping for each pair, in each direction, every 8 s. The idle mesh of 458 machines, heard for
120 s and scaled to a day, with 24 reconnecting syncs added for a gateway:

| | Gateway | Archive, audits included |
|---|---|---|
| TCP payload (`--links stream`) | 38 kB | 49 MB |
| Whole packets (`--links packet`) | 66 kB | 188 MB |

`blindmesh-lab run testing/workloads/trickle.toml --scale 0.1 --quiet-spell 120s --links packet`

Three quarters of an archive's bytes are headers and acknowledgements, and they grow with the number of
archives. **At about 32 the budget is spent.** The next step is to let one exchange serve both directions.

## When too few is news

Every object has one copy for a moment. So one that *fell* from three raises the alarm at once, and one that
has never been seen at three only after 30 s. A node that has just started has seen nothing at three: it
gives the count at once, and the alert 30 s later.

If every holder of an object is dark, a node that never heard them would not know that it exists. So archives
save, and pass on, what only dark archives claimed. That is hearsay: it can raise the alarm, and never counts
as a copy. In `testing/workloads/below-three.toml` the disks showed 15,000 objects below three, 4,031 of them at none,
and every live archive and analyst reported 15,000 within 17 s of a silent cut.

What is lost for good would hold the alarm up for ever, and hide the next loss. `write-off` silences it. It
is local, and not a roster record, so that a stolen admin key cannot blind the mesh. It is refused while any
archive is dark, and it is undone if a copy turns up.

## Repair and refill are only fetching

Refilling an empty archive from three others, against one TCP stream of the same files and an fsync. Each
cell is the range of three runs on the same busy machine.

| History | Over 1 Gbit/s and 30 ms | Over loopback |
|---|---|---|
| 2 million of 64 B, 420 producers, 57 to a sync | 6.2 to 6.8 s: **1.61 to 1.75** times | 5.7 to 5.9 s: 11 to 12 times |
| The same from one producer, one request at a time | 7.7 to 12.3 s: 2.04 to 3.05 | 2.2 to 4.3 s: 2.5 to 4.3 |
| The same in up to four stripes | 4.1 to 4.3 s: **1.07 to 1.14** | 2.5 to 6.7 s: 7 to 12 |
| 40,000 of 26 kB, 420 producers | 9.0 to 9.1 s: **1.01 to 1.03** | 2.9 to 3.2 s: 2.4 to 2.6 |

`cargo run --release -p blindmesh-lab --example refill`, then with `--gateways 1 --per-sync 5000`, and with
`--objects 40000 --size 26000`.

One request for each producer kept producers from starving each other, but left the line idle for a round
trip after every 4 MiB. Now, while requests are spare, a long gap is cut into stripes. The fetch window was
changed between those two rows as well, and the loopback runs are too noisy to rank them.

**Over loopback the target of 2 is missed.** The engine verifies on one thread, and with small batches half
of its time is Ed25519. Checking signatures on other threads, or many at once, was the remedy not yet tried;
[the first](engine-lock.md) has since halved it.

## The rules, as they were built

- An archive's **heartbeat** is its answer to our random ping, over TLS, behind the changes to its
  have-list. Only an archive that cannot be reached directly signs one: our nonce and the hash of its
  list, relayed by a third. A heartbeat expires 20 s after we *asked*, by our own monotonic clock, so
  it survives replay and wrong clocks. On a thin line it lasts while what is ahead of the next keeps arriving, unless the other archives have lost it too.
  It ends early once the archive has left us unanswered for 5 s, and half of the archives in reach say that they have lost it.
  Meanwhile the node says that it cannot tell (`unsure`), and names the archive. So it does once a heartbeat has run out on a slow line, or during a redial, until there is evidence that the archive is dark and not
  only slow: a dial that fails, the others' word, or 25 s with no sign of life.
- Every archive and analyst counts **live copies** from fresh heartbeats only, never from old
  receipts, including for objects whose holders are all dark, and those that three archives claimed and then lost before their
  batches were fetched. A claim whose fingerprint does not match
  counts only as far as it last did. An object that falls below three raises the alarm at once; one still on its way

## What real processes found, and the simulator had not

- A gateway whose archive could not reach a quorum took the quiet for a dead connection, dialled the same
  archive again, and so restarted its deadline, for ever. It needs a partition that never heals, and the
  simulator heals them all before it asks for progress.
- The first stripes shared a thin line equally with objects that had one copy: 530 to 1,020 safe objects of
  1,500 arrived before the last scarce one. With no further stripes while any is scarce, 240 to 390 do.
- An archive that was refilling said that it did not hold an object, without saying that it was behind.
