# Earlier runs of growth

Status: a record of runs

These are the runs and the forecasts as they stood at `015043e9`. [GROWTH.md](../docs/GROWTH.md) has the method and the latest figures.

## History

Three archives and 300 gateways on one 8-core machine. Objects of 16 bytes are published 57 at a time.

![Costs against history](../docs/growth/history.svg)

| The worst of four runs | 20,000 objects | 20 million |
|---|---|---|
| A reconnect: bytes, both ways | 1,398 | 1,400 |
| A reconnect: CPU of the gateway, and of the archives | 1.3 ms, 1.8 ms | 1.5 ms, 1.9 ms |
| An archive's memory: taking in objects, and after a restart | 22 MiB, 19 MiB | 47 MiB, 23 MiB |
| From SIGKILL to ready, with an empty page cache | 0.05 s | 0.15 s |
| An archive's disk, and the index within that | 4 MiB, 0.3 MiB | 3,600 MiB, 140 MiB |
| `verify`, and rebuilding a lost index (two runs) | 0.02 s, 0.04 s | 8 s, 28 s |

A reconnect is flat. An archive's memory and restart are nearly so: for a thousand times the history, the one
doubles and the other trebles. Only `verify` and the rebuilding of a lost index grow with it.

**The storm over history**, with 420 gateways and three archives:

| Objects of history | Runs | p99 over floor | Worst gateway | Archive, MiB | Analyst, MiB |
|---|---|---|---|---|---|
| none | 3 | 1.000 to 1.005 | 1.08 | 36 | 24 |
| 500,000 | 3 | 1.000 to 1.001 | 1.12 | 39 | 101 |
| 2 million | 1 | 0.999 | 1.06 | 37 | 177 |
| 5 million | 3 | 1.002 to 1.006 | 1.09 | 39 | 228 |
| 10 million | 1 | 1.003 | 1.10 | 38 | 253 |

## The fleet, on one machine

The storm of `testing/workloads/storm.toml` without its history, and with its backlog in proportion to the gateways.

![The drain against gateways](../docs/growth/gateways.svg)
![The drain against archives](../docs/growth/archives.svg)

No promise was broken in these 78 runs. From 3 to 30 archives the p99 stays within 1.005 of its floor, and up
to 480 gateways within 1.012. At 962 it is 1.009 to 1.022 with three archives.

**A miss:** with 962 gateways and 30 archives, 1,000 processes on eight cores, the p99 was 1.014 to 1.081, and
the worst gateway 1.18 to 1.45 against a target of 1.2. The worst gateway also missed it in three of eight
runs at 480 and 30, and in one of nine at 962 and 3.

## Separate machines

[testing/drivers/hosts](../testing/drivers/hosts/README.md) played `testing/workloads/storm.toml`, without its history. Each archive
had a 2-core machine to itself, at one of three sites 40, 70 and 90 ms apart. The 420 gateways and 8 analysts
shared six 4-core machines, 30 ms from every site, behind their shaped radio links.

![The drain on separate machines](../docs/growth/hosts.svg)

| Archives | Runs | p99 over floor | Worst gateway | All archives have all | Busiest archive's CPU | Archive, MiB |
|---|---|---|---|---|---|---|
| 6 | 3 | 1.000 | 1.08 | 46.2 s | 4.7 s | 30 |
| 12 | 3 | 1.000 | 1.08 | 46.2 s | 4.6 s | 32 |
| 18 | 3 | 0.999 to 1.000 | 1.08 | 46.2 s | 4.6 s | 32 |
| 24 | 2 | 1.000 | 1.10 | 46.2 s | 5.2 s | 37 |
| 30 | 5 | 1.000 to 1.001 | 1.10 | 46.2 s | 5.4 s | 37 |
| 30, at the later `7935704` | 1 | 1.009 | 1.09 | 47.2 s | 5.2 s | 30 |

Other than the p99, each is the worst run's. The p99 wait is 30.9 s, the last object is replicated at 46.0 s,
and the radios carry 1.023 times the payload. Every promise held. All but the first run read back a sample of
about 200 objects from each archive, and not all 6,000. One run is left out because its hosts were started
after the agreed time.

### With faults at the peak

The same fleet on 36 machines. A power cut drops whatever was not synced, and closes no connection.

| Seconds in, about | |
|---|---|
| 4 to 8 | The power is cut at the first site, and its ten archives restart. |
| 5 | The second site, a third of the archives, is lost for good. |
| 12 to 31 | The two sites that are left are partitioned, each with half of the gateways. |
| 16 to 18 | The power is cut to 70 gateways and two analysts. |
| 21 to 24 | The power is cut at the third site. |

| Commit | p99 wait, and over its floor | Worst gateway | Last object | Radio bytes over payload | saved, replicated, converges, reads |
|---|---|---|---|---|---|
| ea465fb | 49.9 s, 1.62 | 5.5 | 64.5 s | 1.29 | all held |
| 559b139 | 48.2 s, 1.56 | 4.3 | 64.2 s | 1.23 | all held |
| 7935704 | 47.8 s, 1.55 | 4.3 | 57.9 s | 1.26 | all held |

The floor makes no allowance for the faults. All 6,000 objects were read back from each of the 20 archives
that were left, and every receipt was also checked against what its archive's disk had kept through the power
cut, before sync could mend it.

One more run at `7935704` had objects of 12 MB: 60 of them, on 60 gateways at 2 Mbit/s. One site lost power 15 s in,
and another was lost for good at 35 s. The p99 was 1.04 times its floor, the worst gateway 1.83, and the radios carried
1.14 times the payload. Every promise held. An upload starts again if its archive and its heir fail together, as
they do when they share a site.

`rough-storm` and `home-servers` have been played on separate machines too, at an MTU of 1,500: see [the journal](cheaper-failover.md#on-separate-machines).

## How many gateways three archives serve

Three 4-core archives, one at each site, and the gateways on twelve 8-core machines. The backlog is even, at
20 objects for five gateways in seven, so that the floor stays at 28 s. With the storm's skew, the floor would
grow with the fleet and flatter the result.

```sh
python3 testing/drivers/growth workload --gateways 3000 --archives 3 --skew 0 > storm.toml    # then testing/drivers/hosts
```

![The drain against gateways, on three archives](../docs/growth/capacity.svg)

| Gateways | Commit | p99 over floor | Worst gateway | Radio bytes over payload | Archive, MiB |
|---|---|---|---|---|---|
| 2,000 | before | 1.008 | 1.7 | 1.026 | 83 |
| 3,000 | before | 1.012, 1.029 | 2.3, 3.3 | 1.026 | 122 |
| 4,000 | before | 1.195, 1.106 | 5.6, 10.8 | 1.027 | 143 |
| 6,000 | before | 3.6, 4.4 | 40, 55 | 1.26, 1.64 | 228 |
| **4,000** | `7935704` | **1.045** | 2.2 | 1.026 | 143 |
| 6,000 | `7935704` | 1.99 | 44 | 1.029 | 203 |

**Three archives keep 4,000 gateways at the floor**, by the p99, in one run and with little to spare. The runs marked
"before" were on other machines, and the speeds differ. The worst gateway misses its target at all of these sizes: it
is one with a fast link and a floor of a few seconds, which waits its turn like the rest.

**Beyond that the drain gets slower, and no dearer.** It used to collapse: gateways left one busy archive for the
next, and sent their bytes again. [The journal](overload.md) has the cause and the cure. At 6,000 the busiest
archive used 57 s of CPU in 80 s. We did not profile that run; on one machine, a quarter of an archive's work is
[under its lock](engine-lock.md).

The earlier runs found two bugs, and their figures from before the fixes are kept:

- **Fetching stalled with many producers and few archives** (fixed in 10240dc). Analysts had the catalog of
  2,000 gateways 20 s after the archives, and of 3,000 after 48 s. It is now under a second. The 3,000 run was
  judged to have broken `converges` and `reads`, since its analysts were still behind when they were surveyed.
  So was a run of 4,000 with the storm's skew (p99 over floor 1.28), which is not in the CSV.
- **Each gateway's visit walked every producer** (fixed in 2564fb3), so a storm was quadratic. This took 4,000
  from 1.195 to 1.106. Before it, 10,000 gateways had 17% replicated after 150 s, and that run was stopped. It
  was not repeated on three archives.

The first run of 6,000 is also marked broken, because it was surveyed before its drain had ended. The second
waited, and every promise held. A second run of 2,000 (1.004) is left out because its hosts were started late.

## Shares

These are for [six copies](../docs/SHARES.md).

| | | How |
|---|--:|---|
| Producers whose keepers are all dark, with 40 of 120 archives dark at random | 0.106% | The real order, for 2,000 producers and 1,000 thirds, in a test in `crates/sync/src/shares/tests.rs` |
| The same, with one of five sites dark | None | The same. Each has four keepers left at least. |
| Files that cannot be read with one of three sites dark | None of 40 | 15 real archives, with each site killed in turn |
| Bytes stored for each new byte, after a storm with failures | 6.83 | `shares-healed.toml`: 300 gateways and 30 archives, of which a site is cut off and two are replaced. The aim is 6.6 |
| From a fault to its alarm, and to three live copies again | 11 s, 20 s | The same |
| The drain's p99, over its floor | 1.45 | The same |
| A drain that is bound by the archives' lines, until every archive has counted all copies: 20 archives, and 80 | 233 s, 98 s | `shares-20.toml` and `shares-80.toml`. The lines allow 162 s and 40 s |
| So 80 archives are faster by | 2.4 | The aim is 3.2. The last copies were made after about 226 s and 80 s, which is 2.8, and the rest is a heartbeat |
| The repair of a lost archive, over what the lines allow | 1.8 | `shares-repair.toml`: 93 s for about 370 MB, on 19 uplinks of 3 Mbit/s. The aim is 1.5 |

Each of the lab's figures is one run on packet links, with an optimised build on a very busy machine. [The journal](shares.md#where-the-time-goes) says where the rest goes.

With 10,000 producers and 120 archives, a census holds the engine's lock for 5 to 10 ms, and for 40 ms while 3,000 of them write. A summary for visitors takes 40 ms, at most every five seconds, and saving the runs 100 ms a minute.
Those are of a development build, by the benchmark in `crates/sync/src/follower/national_tests.rs`.

## The national storm

Here 10,000 gateways, 60 laptops and 120 archives keep six copies, in five regions. 3,000 gateways return with backlogs while a fifth of the archives are dark. In `national-region`, another fifth are lost for good five seconds later.
[testing/drivers/hosts](../testing/drivers/hosts/README.md) played each once, with `--packets`, on up to 48 machines. Six archives shared eight cores. [growth/national.csv](../docs/growth/national.csv) has the runs, and [the journal](national-storm.md) what they broke.

| | Aim | `national` | `national-region` | The same, with objects ten times as large |
|---|--:|--:|--:|--:|
| Commit | | `6f2ac976` | `6f2ac976` | `878fa050` |
| The p99 wait, and its floor | | 19.8 s, 10.2 s | 22.0 s, 10.1 s | 100.4 s, 87.1 s |
| **p99 over floor** | 1.15 | **1.94** | **2.17** | **1.153** |
| Worst gateway over its floor | | 13 | 24 | 16 |
| Radio bytes over payload | | 1.31 | 1.46 | 1.16 |
| Bytes stored for each new byte | 6.6 | 6.60 | 7.00 | |
| The fewest copies of any object, at the end | | 6 | 4 | |
| The largest gateway, archive and laptop, in MiB | 32, 256 | 25, 192, 140 | 25, 240, 147 | 27, 250, 154 |
| saved, replicated, converges, reads | | All held | All held | Not judged |

In the two runs that were judged, all 221,845 objects were read back by name, and every archive had its share within 30 s of the dark ones' return. In the third, every object was reported replicated.
The rented archives declare `--fast`, and the floor counts an archive's round trip and the gateway's upward rate. So these figures cannot be compared with those further up.

**The drain misses its aim.** The mean object waits 6 s for the [check that a gateway makes after a start](../docs/DESIGN.md#publishing), which dials each dark archive among the first 64 in vain.
Every gateway here has just started, and has only 100 kB to send, a thousandth of a week's data. The slowest 1% then wait 6 s for receipts, since all the pages reach the rented archives together.
With the region lost, the p99 is 12 s over its floor, and 13 s with ten times the bytes. Single objects lose more: 1% are 19 s over their own floors, and then 43 s.

**What archives say misses its aim too.** After `national`, at 11 writes a second from gateways that each wrote once, the mean archive moved 3.1 GB a day and the median 1.8, against an aim of 2.
Idle, the mean was 0.4 GB, against 0.2. Those are whole packets, both ways, gateways' and laptops' included, scaled up from 64 s and from 32 s. With only 20 gateways, the same writes cost 1.1 GB.

What breaks next, in this order:

1. **An archive's memory** is within 3% of its 256 MiB, with one log for each gateway and little history.
2. **A rented archive's engine** keeps four fifths of a core busy at the peak, mostly under one lock. Gateways upload to the archives that are `--fast`, so a larger storm needs more of those.
3. **Listing everything.** A laptop's `ls` of all 10,000 stations had not ended after 150 s at `3d06cea9`, and has not been timed since. One station takes 0.4 s. An idle laptop that runs uses a fifth of a core.
4. **Admitting many at once.** Archives that learn of the same records together send them to each other. For 500 gateways, each of 120 archives received 3.4 MB.
5. **Reads.** Each asks every archive, so an archive's work follows all laptops' reads together.

## What breaks first

These are extrapolations, except where they say that they were measured.

### At 200 million objects

The drain and a reconnect do not change. An archive needs about 55 MiB, restarts in under a second, and has an
index of 1.4 GB. An analyst's memory, at 253 MiB for 10 million, grows by less with each doubling, and should
stay under 512.

**What breaks first is whatever must pass over everything,** because 200 million real objects are 6 TB. In
this order:

1. **Replacing an archive** takes 13 hours at 1 Gbit/s, and nearly six days at 100 Mbit/s. With only three
   archives, every object is below three copies for that long.
2. **`verify`** takes 8 hours at 200 MB/s, and the weekly scrub reads 10 MB/s for ever.
3. **Rebuilding a lost index** took 15 times as long for the last tenfold of history. That makes seven minutes
   for tiny objects, and up to the time of `verify` for real ones. The archive is not ready meanwhile.
4. **`get --raw` on an archive** is a search, since archives keep no index by hash. Analysts' reads are not
   affected.

Two things on an analyst take memory in proportion to something other than the dataset. Opening a watched file lists all
its parts, at roughly 0.4 kB each: 7 MB for a day of parts five seconds apart, and 190 MB if one gateway's whole share of
476,000 objects were one file, so give loggers dated names. `ls` holds the analyst's own unreplicated objects, at
roughly 0.4 kB each: 40 MB for 100,000.

### At 10,000 gateways

This one was measured, once, with the even backlog and 30 archives on their own machines
([growth/ten-thousand.csv](../docs/growth/ten-thousand.csv)). The p99 was **1.045** times its floor, and the worst
gateway 3.6 times. All 142,860 objects were on every archive after 119 s, and every promise held. An archive
needed 137 MiB.

1. **An archive's speed** is first, if archives are few: allow one for every 1,000 gateways. Beyond that,
   gateways wait their turn, as above. Thirty archives had no trouble with first copies, but each kept a core busy for most of the 119 s while it fetched the rest.
2. **The roster holds at most 20,000 gateways, 300 archives and 128 laptops,** so that one restatement can
   list them all.
3. **A gateway's memory** grows with the roster: 20 MiB at 420, and 27 MiB at 10,000, of the 32 that it is
   allowed. The roster has been made smaller since: a test that allows 20 MiB for code finds 30.3 with the fullest.
4. **A have-list** has 65,536 runs at most, which is six for each of 10,000 gateways. Each wipe, fork or
   lasting hole takes one.
5. **Work for each producer** ([growth/producers.csv](../docs/growth/producers.csv)). From 300 to 3,000 gateways, a
   lone reconnect stays at 1,400 bytes but costs the archives 3.8 ms, up from 1.8, and an archive that
   restarts trades 340 kB of have-lists with each peer, up from 37. With 10,000 gateways and 29 peers, that is
   33 MB. Since that was measured, lists that are alike go as their differences.

### At 300 archives

[The journal](chatter.md) has what archives say to each other. Measured once on one machine, 140
archives that keep everything met in 3.4 s and needed 45 MiB each. At 11 writes a second each moved 3.3 GB a
day, as each of 30 does. In the simulator (`blindmesh-sim --archives 300`), 300 met in 1 s, counted every copy
in 48 s, and noticed a dark one in 12 s. It does not charge for processor time.

**300 real archives settle in about 30 s, with a fifth of a core each.** They then played `national-300`, once, at `3d06cea9`, and kept all four promises in 100 MiB each.
They shared 64 cores with their links, and the p99 was 2.26 times its floor. With a twentieth of a core each, an earlier build dropped connections and dialled again faster than it could meet.

1. **Starting all at once** is therefore first: every archive meets every other, which is 45,000 connections.
2. **The census and the fetcher** look at every archive that has a producer, which is all of them unless they keep shares. With 30 archives they
   already take two fifths of the processor time of `churn`.
3. **Announcements** go to every archive, at about 550 bytes and four signatures each, however few keep the
   object. They follow the writes, and not the archives.
4. **Capsules** go once on each connection, so many gateways that write seldom cost twice what a few busy ones do.
5. **Removals.** A roster with 20,000 gateways has room for a few hundred.

## At release 0.2.0

These are the runs and forecasts that GROWTH.md gave at `0603049e1`, before it was cut to the largest fleet.

### The national storm

Here 10,000 gateways, 60 laptops and 120 archives keep [six copies](../docs/SHARES.md), in five regions. 3,000 gateways return with backlogs while a fifth of the archives are dark.
In `national-region`, another fifth are lost for good five seconds later.

[testing/drivers/hosts](../testing/drivers/hosts/README.md) played each workload once, with `--packets`, on 48 machines. Six archives shared eight cores.
The build was optimised, without link-time optimisation, and every node kept a debug log.

| | Aim | `national` | `national-region` |
|---|--:|--:|--:|
| The p99 wait, and its floor | | 15.9 s, 10.1 s | 15.6 s, 10.2 s |
| **p99 over floor** | 1.15 | **1.58** | **1.53** |
| Worst gateway over its floor | | 9.3 | 11.4 |
| Radio bytes over payload | | 1.31 | 1.43 |
| Bytes stored for each new byte | 6.6 | 6.24 | 6.59 |
| The fewest copies of any object, at the end | | 6 | 4 |
| A read during the storm: p50 and p99 | | 0.4 s, 1.8 s | 0.5 s, 3.6 s |
| The largest gateway, archive and laptop, in MiB | 32, 256 | 25, 215, 138 | 25, 214, 142 |
| saved, replicated, converges, reads | | All held | All held |

All 221,845 objects were read back by name, and all 559 reads during each storm were certain. Every archive had its share within 47 s of the dark ones' return.

**The drain misses its aim, for two reasons.** The mean object waits 6 s for the [check that a gateway makes after a start](../docs/DESIGN.md#publishing), which dials dark archives in vain.
Every gateway here has just started, and has only 100 kB to send, which is a thousandth of a week's data. Then all the backlogs reach the rented archives together, and the slowest 1% wait 3 to 5 s for receipts.

Those seconds matter less with a larger backlog. With objects ten times as large and the region lost, `878fa050` gave 100.4 s over a floor of 87.1, or 1.153. That run's promises were not judged.

**What archives say misses its aim too.** After `national` at `6f2ac976`, with all archives up and 11 writes a second, the mean archive moved 3.1 GB a day, against an aim of 2. Idle it moved 0.4 GB, against 0.2.
Those are whole packets, both ways, scaled up from about a minute. In the minute after the storm at `b82db626`, with a fifth of the archives still dark, a home archive moved about 90 kB/s, or 8 GB a day.
With only 20 gateways and no storm, on loopback at `879f1eee`, each of 120 archives moved 1.3 GB a day at 11 writes a second, and 0.35 GB idle.

### Shares

These are for six copies. Each of the lab's figures is one run on packet links, on a very busy machine.

| | Aim | Measured | How |
|---|--:|--:|---|
| Producers whose keepers are all dark, with 40 of 120 archives dark at random | 0.15% | 0.106% | Computed from the real order, in `crates/sync/src/shares/tests.rs` |
| The same, with one of five sites dark | None | None | The same |
| Files that cannot be read with one of three sites dark | None | None of 40 | 15 real archives, with each site killed in turn |
| Bytes stored for each new byte, after a storm with failures | 6.6 | 6.83 | `shares-healed.toml`: of 30 archives, a site is cut off and two are replaced |
| From a fault to its alarm, and to three live copies again | | 11 s, 20 s | The same |
| How much faster 80 archives make all copies than 20, where their lines bind | 3.2 | 2.4 | `shares-20.toml` takes 233 s, and `shares-80.toml` 98 s |
| The repair of a lost archive, over what the lines allow | 1.5 | 1.8 to 2.7 | `shares-repair.toml`: 370 MB, on uplinks of 3 Mbit/s |
| The same, with less data on thinner lines | 1.5 | 3.0 | 130 MB, on uplinks of 1 Mbit/s |

Every archive hears of every write, however few keep it. That traffic grows as fast as the lines do, and is most of why four times the archives are not four times as fast.
[The journal](shares.md#where-the-time-goes) has the bytes by kind.

### History

Three archives and 300 gateways ran on one 8-core machine, with objects of 16 bytes.

![Costs against history](../docs/growth/history.svg)

| The worst of four runs | 20,000 objects | 20 million |
|---|---|---|
| A reconnect: bytes, both ways | 1,398 | 1,400 |
| A reconnect: CPU of the gateway, and of the archives | 1.3 ms, 1.8 ms | 1.5 ms, 1.9 ms |
| An archive's memory: taking in objects, and after a restart | 22 MiB, 19 MiB | 47 MiB, 23 MiB |
| From SIGKILL to ready, with an empty page cache | 0.05 s | 0.15 s |
| An archive's disk, and the index within that | 4 MiB, 0.3 MiB | 3,600 MiB, 140 MiB |
| `verify`, and rebuilding a lost index (two runs) | 0.02 s, 0.04 s | 8 s, 28 s |

The drain does not slow with history. With 420 gateways, its p99 stayed within 1.006 of its floor over as many as 10 million objects.

### Reading the whole fleet

Here 10,000 stations have 48 batches each, on three archives, and there is no librarian. The laptop is behind 20 Mbit/s and 50 ms. [The journal](the-whole-fleet.md) says where the time goes.

| Command | Laptop | Aim | Measured |
|---|---|---|---|
| `ls --shallow`, which lists the stations | New | 2 s | 1.7 s, 2.7 MB |
| The same | Running | 2 s | 0.3 s |
| `tail -n 1` of every station | New | 30 s, 40 MB | 38 s, 65 MB |
| The same, 40 s later | Running | 5 s | 21 s, 26 MB |

That is one run of a test build on a very busy host. `tail` misses every aim. It takes 31 s of processor time, and 294 MiB.

### Fleets in which every archive keeps everything

No archive is dark in these storms, except in the row with faults.

![The drain against gateways, on three archives](../docs/growth/capacity.svg)

| Gateways | Archives | Machines | p99 over floor | Archive, MiB |
|---|---|---|---|---|
| 30 to 480 | 3 to 30 | One | At most 1.012 | |
| 962 | 30 | One, with eight cores | 1.014 to 1.081 | |
| 420 | 6 to 30 | Separate, at three sites | 0.999 to 1.009 | 30 to 37 |
| 420, with faults | 30 | The same | 1.55 to 1.62 | |
| 4,000 | 3 | The same | 1.045 | 143 |
| 6,000 | 3 | The same | 1.99 | 203 |
| 10,000 | 30 | Separate | 1.045 | 137 |

The faults were power cuts at two sites, the loss of the third, and a partition. Every promise held.

Allow one archive for every 1,000 gateways. Beyond that, gateways wait their turn, so the drain gets slower but costs no more radio.
There are also plots against [gateways](../docs/growth/gateways.svg) and [archives](../docs/growth/archives.svg) on one machine, and on [separate machines](../docs/growth/hosts.svg).

### Ten years of churn

Here 10,000 gateways, 120 archives and 60 laptops replace 551 machines a year. `python3 -m testing.drivers.ageing` signs those records, and gives them to six real processes on loopback, with no history and no storm. Each figure is one run, unless it is a range.

| | Aim | | |
|---|--:|--:|---|
| Years with no recovery phrase | 10 | 10 | Measured |
| Another gateway's replacement, on a new connection | 500 B | **468 to 617 B** | Measured five times, without the packets' headers |
| A year's sleep | 100 kB | **307 kB** | Measured |
| A gateway's peak in year ten, in the small build: with one log at each station, and with two | 32 MiB | 30, **32.6** | Measured. A test build takes **42**, and the usual release was not measured. |
| An archive's heap in the rewrap of 100,000 capsules, and of 200,000 | Flat | 29, 31 MiB | [Measured](rewrap-in-year-ten.md) |
| The rewrap of year ten's 37 million, by one laptop that fills 20 Mbit/s | A day | 20 hours | Computed, from 4.9 kB for each. Laptops that run share the work. |

### What breaks next

These are extrapolations, except where they give a measurement.

#### With more gateways

1. **An archive's memory** is at 215 of its 256 MiB with 10,000 gateways, one log each, and little history. Twice the fleet is not likely to fit.
2. **A rented archive's engine** keeps two thirds of a core busy at the peak, and about half of that is under one lock. Gateways upload to the archives that are `--fast`, so a larger storm needs more of those.
3. **Listing everything.** A laptop's `ls` of every file of 10,000 stations takes minutes. A laptop that runs uses up to a fifth of a core.
4. **Reads.** Each asks every archive, so an archive's work follows all laptops' reads together.
5. **A have-list** has 65,536 runs at most. On an archive that keeps everything, that is six for each of 10,000 gateways. Each log, wipe, fork or lasting hole takes one.
6. **The roster** holds at most 20,000 gateways, 300 archives and 128 laptops, and then has room for about 5,000 replacements. A roster that is that full takes a gateway past its 32 MiB.
   A small mesh has room to retract about 30,000 objects, of which each admin has an equal share. `recover restate` adds room.

#### With more archives

300 real archives settled in about 30 s, with a fifth of a core each. They then played `national-300` at `3d06cea9`, and kept all four promises in 100 MiB each. The p99 was 2.26 times its floor.

1. **Archives need processors in a storm.** When 120 archives and 900 gateways shared one busy machine, and each archive got a sixth of a core, most objects were not replicated within the run.
2. **Starting all at once** makes every archive meet every other. For 300 that is 45,000 connections.
3. **Announcements** go to every archive, however few keep the object.
4. **Confirming a `sync`** has three archives ask all the others. In a large mesh those calls are paced, so a `sync` in a storm may take a few seconds longer.

#### With more history

Whatever must pass over everything breaks first. 200 million real objects are 6 TB, and the 4.4 billion of ten national years have not been played.

1. **Replacing an archive** of 6 TB takes 13 hours at 1 Gbit/s, and nearly six days at 100 Mbit/s. With only three archives, every object is below three copies for that long.
2. **`verify`** takes 8 hours at 200 MB/s, which one core also reaches on batches of one row (`testing/drivers/verify_speed.py`), and a round of the scrub takes two weeks.
3. **Rebuilding a lost index** takes from seven minutes for tiny objects, up to the time of `verify` for real ones.
4. **`get --raw` on an archive** is a search, since archives keep no index by hash. Laptops' reads are not affected.

### Running it again

```sh
cargo build --release --workspace
python3 testing/drivers/growth history --csv history.csv                    # 7 minutes, and 20 GB of disk
python3 testing/drivers/growth history --csv producers.csv --objects 200000 --gateways 3000
python3 testing/drivers/growth fleet --csv storm-history.csv --archives 3 --analysts 2 --history 0 500000 5000000
python3 testing/drivers/growth fleet --csv gateways.csv --archives 3 30 --gateways 30 60 120 240 480 962
python3 testing/drivers/growth fleet --csv archives.csv --archives 3 6 12 20 30
python3 testing/drivers/growth workload --gateways 3000 --archives 3 --skew 0 > storm.toml    # then testing/drivers/hosts
python3 testing/drivers/long_history.py --workdir fleet --gateways 10000 --rows-of-last-day 48 --steps tail stations --again-after-s 40
python3 testing/drivers/plot_growth.py                                      # draws docs/growth/*.csv
```
