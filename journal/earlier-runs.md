# Earlier runs of the drain

Status: a record of runs

Medians, each commit with its own lab. The machines differ between columns, so only large differences mean anything. The baseline, tagged
`baseline`, is the first commit that played the storm with every promise held. Each commit's own `docs/BENCHMARKS.md` has its runs.

| p99 over floor; worst gateway; link bytes | Baseline, `d453b51` | First release, `bdbcb7d` | `0b27b38` | `9415b0e` | `ec75940` |
|---|---|---|---|---|---|
| `storm`, packet links¹ | 1.12; 1.3; 1.098 | 1.12; 1.2; 1.097 | 1.08; 1.8; 1.089 | 1.06; 1.5; 1.085 | 1.09; 1.4; 1.084 |
| `rough-storm` | | | 1.46; 4.1; 1.200 | 1.40; 5.3; 1.187 | 1.44; 7.1; 1.215 |
| `home-servers` | | | 1.17; 4.1; 1.113 | 1.24; 2.7; 1.118 | 1.12; 2.1; 1.104 |
| `field` | | | 1.54; 6.1; 1.204 | 1.40; 5.0; 1.156 | 1.36; 3.7; 1.138 |
| `sick-archives` | | | 1.28; 2.9; 1.162 | 1.18; 3.2; 1.145 | 1.14; 2.6; 1.131 |
| `overload` | | 4.20 | 5.98; 67; 1.29 | 4.10; 44; 1.120 | 4.11; 41; 1.122 |
| `trickle` | | 1.24 | 1.27; 1.4; 1.80 | 1.10; 1.2; 1.79 | 1.18; 1.3; 1.79 |
| `dark-third` | | 1.41 | 1.59; 5.6; 1.21 | 1.38; 4.1; 1.19 | 1.27; 2.2; 1.19 |
| `bad-links` | | | 1.13; 1.3; 1.220 | | 1.12; 1.4; 1.239 |

¹ The first two had all their history, on 32 cores. Since `9415b0e` small objects overtake large ones, which shortens the wait and lowers the floor too.

![The first release's storm, on stream links](../docs/storm.svg)

## Storms with failures

Three runs of each build, on packet links, on a 32-core virtual machine that ran nothing else. The first two builds ran in turn, and the third some hours later.
The first run of `090a275` waited long for its host, and broke the promise `noticed` in `churn`. No other run broke one.

| | `090a275` | `4e958c68` | `50abd790` |
|---|---|---|---|
| `churn`: p99 over floor | 1.71, 1.68, 1.75 | 1.23, 1.34, 1.27 | 1.18, 1.16, 1.14 |
| Its worst gateway | 4.9 to 6.4 | 4.2 to 4.3 | 3.6 to 4.2 |
| Its link bytes | 1.19 to 1.20 | 1.16 to 1.18 | 1.17 to 1.19 |
| Its fresh p99, s | 29 to 35 | 24 to 28 | 20 to 22 |
| `rough-storm`: p99 over floor | 1.45, 1.51, 1.43 | 1.48, 1.42, 1.42 | 1.28, 1.29, 1.31 |
| Its worst gateway | 4.7 to 6.2 | 9.2 to 11.8 | 3.0 to 5.7 |
| Its link bytes | 1.20 to 1.23 | 1.18 | 1.17 to 1.18 |
| Its fresh p99, s | 23 to 27 | 15 to 23 | 17 to 23 |
| Its archives' processor time for each copy, ms | 1.4 to 1.6 | 1.7 to 1.8 | 1.7 to 2.1 |

## On packet links

These are from before [the fixes](cost-of-the-fixes.md). Commit `ec75940`, with `--links packet --quiet-spell 0s`, each run on an 8-core virtual machine that ran nothing else.
A cell lists every run, so some workloads ran only once or twice. No run broke a promise, or left any of its workload unapplied. Targets are in brackets.
**The two storms had 500,000 objects of history, and not their 2 million,** for want of disk.

| Workload | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Also |
|---|---|---|---|---|---|
| `storm` | 29.6, 30.9, 30.6 | 1.06, 1.10, 1.09 (1.05) | 1.3, 1.4, 1.4 (1.3) | 1.085, 1.084, 1.084 (1.085) | Empty sync 2,361 B (2,500) |
| `storm-sensor` | 7.8 | 0.275 | 0.6 | 0.174 | |
| `home-servers` | 16.7, 17.0, 17.1 | 1.10, 1.12, 1.12 (1.08) | 2.1, 2.0, 2.9 (1.7) | 1.104, 1.107, 1.103 (1.10) | Converged in 102, 103, 104 s (105) |
| `field` | 28.9, 28.2, 28.2 | 1.36, 1.34, 1.37 (1.35) | 3.4, 3.7, 6.6 (3) | 1.138, 1.139, 1.136 (1.15) | |
| The same with `--fast-open` | 26.7 | 1.29 | 2.8 | 1.138 | |
| `sick-archives` | 33.0, 31.5 | 1.16, 1.11 (1.15) | 2.1, 3.0 (2) | 1.123, 1.139 (1.14) | Converged in 238, 240 s (300) |
| `overload` | 88.8, 88.7 | 4.11, 4.11 (3.8) | 38, 44 | 1.122, 1.121 (1.13) | |
| `trickle` | 3.3, 3.6 | 1.11, 1.24 (1.1) | 1.2, 1.4 | 1.79, 1.79 (1.75) | |
| `dark-third` | 37.4 | 1.27 | 2.2 (3) | 1.190 | Converged in 165 s |
| `bad-links` | 91.4 | 1.12 | 1.4 | 1.239 | |
| `readings` | 31.5 | 1.75 | 1.9 | 1.763 | |

A gateway took at most 27 MiB, an archive 59 and an analyst 128. Under loss or overload the dearest empty sync cost 3 to 11 kB.
The journal has `home-servers` and `field` [with declared lines](first-copies-first.md#the-figures), which gains nothing, and two workloads
[on separate machines](cheaper-failover.md#on-separate-machines).

## On 32 cores

`bdbcb7d` and `ec75940` in turn, each with its own lab, on a virtual machine that ran nothing else. **Each workload ran once, and not three times.** No promise was broken.

| | `bdbcb7d` | `ec75940` | Target |
|---|---|---|---|
| `storm` with all its history, on packet links: p99 wait; over floor | not run | 28.8 s; **1.04** | 1.02 |
| Its worst gateway; link bytes; empty sync | not run | 1.21; 1.085; 2,361 B | 1.2; 1.085; 2,500 B |
| `flood`, on stream links: p99 wait; CPU a copy | 2.78 s; 2.51 µs | **3.17 s; 2.64 µs** | 0.8 of the wait; no more CPU |
| `thousand`, on stream links: p99 wait | 2.93 s | **4.92 s** | No worse |
| `put --wait` in a loop, by medians | 8.4 ms | 9.1 ms | No worse |
| A refill, by medians | 0.60 s | 0.25 s | No worse |
| `ls` of 50,000 names, by medians | 0.21 s | **0.67 s** | |
| Most MiB: gateway, archive, analyst | 28, 47, 214 | 30, 69, 199 | 32, 256, 512 |

In `revocation`, live writes' p99 during the rewrap was 0.73 s and 1.73 s, but the host was starved for both. An earlier commit gave 0.75 s, and the target is 0.1.

## The misses of `ec75940`

- **`storm` on 8 cores** waits about a second longer than at `9415b0e`, in two runs of three. We have not found out why.
- **`bad-links`** costs 0.02 more link bytes than at `0b27b38`.
- **`home-servers`:** a gateway that has never synced loses half a second in leaving a thin archive. [The journal](first-copies-first.md#what-is-left) has the trace.
- **`overload`** is bound by the archives' downlinks, and a gateway with a fast link waits its turn like the rest.
- **`thousand`, and live writes during a rewrap,** seem to wait for [a disk that hundreds of processes share](short-of-processors.md). A gateway's first sync takes 13 fsyncs, where it took 5.
- **`ls`** probably pays for [checking the rows at both ends of each walk](hunt.md) through the catalog, which it does for every name.

## Measured at earlier commits

These have not been repeated on the present one.

### Beside Syncthing

`testing/drivers/compare_syncthing.py`: 10 gateways, 3 archives, 100,000 objects of 256 B, 8 cores, turn and turn about,
three times on each of two machines. Syncthing is Debian's 1.19.2; version 2 was not measured.

| | blindmesh | Syncthing | Ratio, by medians | Target |
|---|---|---|---|---|
| Objects a second | 315,000 to 529,000 | 936 to 1,471 | 356 and 481 | 100 |
| Gateway bytes an object | 412 | 5,642 to 5,694 | 0.073 | 0.1 |

### Reading

`testing/drivers/reading.py`: an analyst 50 ms from three archives, on 8 cores, beside `rclone serve s3` behind the same delay.

| In seconds | Before | Now | Target | Plain S3 |
|---|---|---|---|---|
| A 1 MB file of 17,500 parts | 59 | 1.25, 1.54, 1.58 | 2 | 0.12, as one object |
| `get -r` of 21,900 small files | 38 | 3.47, 3.50, 3.50 | 5 | 38 |
| 1 GiB in one stream | 19.2 | **4.68**, 2.85, 2.96 | 3.58 (300 MB/s) | 3.28, 2.69, 2.36 |
| The same, and one archive of three freezes | | 3.17, 2.27, 2.19 | | |
| The same, and it dies | | 2.18, 1.69, 2.42 | | |

The first read of the gibibyte missed the target in each of three series, at 4.6 to 4.7 s. We did not find out why.
DuckDB reads the file of 17,500 parts in 3.3 to 3.6 s on a busy machine, against a target of 3. [The journal](reading-speed.md) has the rest.

### Beside rsync, restic and mosquitto

`testing/drivers/compare_bytes.py`: one gateway sends 20 real logger files of 29 kB over 256 kbit/s and 600 ms, on packet
links. IP bytes for each raw byte, by the median of three turns. [The journal](compression.md) has more.

| | blindmesh | rsync, zstd 19 | restic | mosquitto; with zstd 19 | Target |
|---|---|---|---|---|---|
| Schwingbach CSV | 0.160 | 0.261 | 0.320 | 1.076; 0.272 | 0.23 |
| Campbell TOA5 | 0.179 | 0.317 | 0.373 | 1.076; 0.333 | 0.23 |

### The rest

These are from a busy machine; [journal/census.md](census.md) has the commands.

| | Target | Measured |
|---|---|---|
| A census of 2 million objects | 50 ms, and flat | 5.8 ms; 8.0 ms at 20,000 |
| Refilling 2 million objects, over a plain TCP copy | 2 | 1.6 to 1.75 at 1 Gbit/s; **5.3 to 6.3** on loopback, [down from 9 to 11.5](engine-lock.md) |
| Idle bytes a day, in whole packets | gateway 100 kB, archive 200 MB | 66 kB, 188 MB; [since then](chatter.md) 145 MB |
| A gateway's bytes for one removal | 20 kB | 5.7 kB |
| Rewrap bytes a record | 64 | 4.3 at 57 objects to a capsule; **245** at one |

## Storms with failures, at `50abd790`

Commit `50abd790`, built for release, with `--links packet --quiet-spell 0s`, on a 32-core virtual machine that ran nothing else. Each workload ran three times, and no run broke a promise.
Targets are in brackets. [The figures of `090a275`](#storms-with-failures) are from the same kind of machine, but were not taken in turn with these.

| Workload | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|
| `churn` | 27.7, 27.4, 27.0 | 1.18, 1.16, 1.14 (1.12) | 4.2, 3.9, 3.6 (2) | 1.174, 1.172, 1.186 (1.13) | 19.6, 20.2, 21.5 (5) |
| `rough-storm` | 45.2, 45.4, 46.3 | 1.28, 1.29, 1.31 (1.15) | 3.0, 5.0, 5.7 (2.5) | 1.170, 1.169, 1.176 (1.14) | 21.4, 17.1, 23.4 (10) |

## Milder storms, at `51fde248`

Commits `51fde248` and `090a275` took turns in the same way. No run broke a promise. In `field`, the worst gateway and the time until the mesh has converged are worse than they were.

| Workload | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s | Converged, s |
|---|---|---|---|---|---|---|
| `storm`, at `090a275` | 28.8 to 28.9 | 1.044 to 1.047 | 1.20 to 1.22 | 1.089 | 2.8 | 43 |
| `51fde248` | 28.0 to 28.1 | 1.033 to 1.034 | 1.17 to 1.19 | 1.091 | 3.1 | 42 |
| `field`, at `090a275` | 28.2 to 28.9 | 1.34 to 1.39 | 3.3 to 3.4 | 1.141 to 1.145 | 6.1 to 8.7 | 58 |
| `51fde248` | 24.6 to 25.1 | 1.28 to 1.31 | 3.8 | 1.148 to 1.153 | 5.8 to 6.7 | 65 to 73 |

## Release 0.2.0, in turn with `412e7ab7`

Release builds without LTO took turns on 32 AMD EPYC cores, each with its own lab, and `--links packet --quiet-spell 0s`. `narrow-rows` ran beside `churn`, and `short-boots` beside `rough-storm`.
The host starved the second turn of `f0bc8c03` and the third of `412e7ab7`, whose processors waited for 1,450 and 1,750 s, against 40 to 320 in the others. That shows in `churn`, where our time limit also ended the starved run of `412e7ab7` after it had written its report.
No report has a broken promise or a refused read.

| | | `412e7ab7` | `f0bc8c03` |
|---|---|---|---|
| `churn` | p99 over floor | 1.139, 1.163, 1.200 | 1.106, 1.267, 1.103 |
| | Fresh p99, s | 19.5, 19.3, 23.9 | 14.4, 15.6, 14.7 |
| | Worst gateway | 3.6, 3.1, 17.8 | 3.6, 12.0, 3.8 |
| | Median read, ms | 612, 491, 927 | 113, 399, 128 |
| | p99 read, s | 11.1, 11.6, 42.7 | 0.36, 4.1, 0.39 |
| | Processor for a copy, ms | 3.8, 3.7, 4.9 | 3.5, 4.6, 4.3 |
| | Largest gateway, MiB | 25.9, 25.9, 26.3 | 29.3, 29.3, 29.0 |
| `rough-storm` | p99 over floor | 1.218, 1.294, 1.214 | 1.262, 1.262, 1.261 |
| | Fresh p99, s | 17.3, 20.5, 22.4 | 18.2, 19.3, 18.0 |
| | Worst gateway | 4.8, 5.1, 5.5 | 3.1, 4.3, 6.5 |
| | Median read, ms | 242, 300, 265 | 108, 107, 116 |
| | p99 read, s | 6.1, 5.3, 4.2 | 0.72, 0.50, 0.54 |
| | Processor for a copy, ms | 2.2, 2.2, 2.1 | 2.3, 2.6, 2.5 |
| `short-boots` | p99 over floor | 1.246, 1.244, 1.260 | 1.144, 1.174, 1.149 |
| | Fresh p99, s | 36.5, 36.8, 36.7 | 11.4, 10.4, 10.6 |
| `narrow-rows` | p99 over floor | 1.707, 1.721, 1.727 | 1.735, 1.799, 1.725 |
| | Radio bytes for each byte | 2.30, 2.30, 2.32 | 2.32, 2.32, 2.30 |

So reads and starts gained, and the drain of `rough-storm` did not. A copy costs about a tenth more processor, and a gateway takes 3 MiB more.

`0603049e` played these once each, with `--trace`, two at a time. `real-storm` had pictures from two cameras, and the rows in `testing/workloads/sensor`.

| | p99 over floor | Fresh p99, s | Radio bytes | Where the slowest 1% waited, in s |
|---|--:|--:|--:|---|
| `real-storm` | 0.968 | 18.1 | 0.63 | Sending 24, failover 5.3, dials 4.7, the roster's check 3.5, receipts 3.4 |
| `turnover` | 1.201 | 14.8 | 1.16 | Sending 35, dials 5.2, receipts 3.4, the roster's check 3.0 |
| `rough-storm` | 1.244 | 17.4 | 1.17 | Sending 31, failover 6.3, dials 5.1, the roster's check 3.7, receipts 3.6 |

`71aec974` then played each of these once, built with the default profile, which has LTO. So its processor time and memory are not to be compared with those above. No promise was broken, and no read refused.

| | p99 over floor | Worst gateway | Fresh p99, s | p99 read, s | Converged, s | Processor for a copy, ms | Largest gateway, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `rough-storm` | 1.237 | 3.5 | 19.2 | 0.47 | 102 | 1.79 | 22.5 |
| `national-small` | 1.077 | 3.5 | 11.0 | 0.46 | 109 | 1.05 | 21.9 |

In `national-small`, `9ccf95d6` had given 9.0 to 9.6 for the worst gateway, and 117 to 123 s to converge. `412e7ab7` had given 5.9 and 107 s.

The same build took turns with DuckDB and `rclone serve s3` 1.73.3, in `testing/drivers/queries.py`.

| In seconds | First query | Second query |
|---|---|---|
| rclone | 2.16, 2.28, 2.21 | 1.65, 1.50, 1.47 |
| `rows` | 1.25, 1.13, 0.98 | 0.56, 0.60, 0.60 |

## The benchmarks' page, before it became one table

### Storms, before this release

Each pair of commits took turns, three times, on a 32-core virtual machine that ran nothing else. Each was built for release, and run by its own lab with `--links packet --quiet-spell 0s`.
*Now* is `f25d6a48` for `churn`, and `5d42ecbb` for `rough-storm`. No run broke a promise. Targets are in brackets. [The journal](cost-of-the-bold-fixes.md) has what the fixes since `3246982c` cost.

| Workload | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|
| `churn`, at `3246982c` | 26.7, 26.7, 27.5 | 1.132, 1.145, 1.164 | 3.2, 3.2, 3.5 | 1.165, 1.168, 1.173 | 20.0, 18.8, 19.5 |
| **Now** | 26.4, 26.8, 27.0 | 1.118, 1.134, 1.138 (1.12) | 3.3, 4.0, 3.8 (2) | 1.187, 1.166, 1.179 (1.13) | 18.5, 20.7, 19.2 (5) |
| `rough-storm`, at `3246982c` | 44.2, 43.6, 46.5 | 1.25, 1.23, 1.32 | 5.0, 4.2, 5.3 | 1.174, 1.173, 1.175 | 18.2, 18.2, 19.4 |
| **Now** | 44.9, 43.4, 46.4 | 1.27, 1.23, 1.31 (1.15) | 4.8, 3.1, 4.0 (2.5) | 1.177, 1.170, 1.181 (1.14) | 19.8, 19.0, 24.2 (10) |

These are the reads, the repairs and the processor's time in the same runs.

| Workload | Median read, s | p99 read, s | Slowest read, s | Repair, s | Processor time for a copy, ms |
|---|---|---|---|---|---|
| `churn`, at `3246982c` | 0.53 to 0.64 | 7.2 to 15 | 21 to 44 | 36 to 55 | 3.1 to 3.2 |
| **Now** | 0.45 to 0.54 | 9.6 to 11 | 19 to 39 | 47 to 56 | 3.2 to 3.3 |
| `rough-storm`, at `3246982c` | 0.22 to 0.35 | 4.1 to 12 | 17 to 18 | 29 to 49 | 1.7 to 1.9 |
| **Now** | 0.22 to 0.41 | 6.0 to 15 | 8.1 to 21 | 38 to 47 | 1.7 to 2.0 |

### The small national storm, and many reads

Builds without LTO took turns on 32 cores, with the same flags. The two workloads in `experiments/reads`, which make 100 reads a second, ran beside the end of `national-small`.
A time limit cut off the two runs that are missing. No finished run broke a promise. The journal has the rest for [the storm](start-without-the-wait.md) and [the reads](reads-wait-for-less.md).

| | `412e7ab7` | `9ccf95d6` | Target |
|---|---|---|---|
| `national-small`: p99 over floor | 1.12, 1.11, 1.12 | 1.07, 1.09 | 1.15 |
| Median wait, s | 8.8, 8.8, 8.8 | 4.3, 4.3 | |
| Worst gateway | 5.9, 5.9, 5.8 | 9.6, 9.0 | |
| p99 read, s | 8.1, 7.2, 9.2 | 0.32, 0.32 | |
| `by-id`: median read, ms | 184, 187, 183 | 109, 108, 108 | 150 |
| p99 read, s | 1.66, 1.77, 1.55 | 1.13, 1.04, 1.14 | 1 |
| Reads refused, of 2,874 | 0, 0, 0 | 4, 3, 3 | |
| `by-name`: median read, ms | 191, 177, 198 | 132, 137 | 162 |
| p99 read, s | 7.0, 7.4, 8.9 | 1.06, 0.81 | 1 |

**The p99 of 100 reads a second misses its target in four runs of five.** The worst gateway and the refused reads are worse than before. So are the storm's convergence, by about 12%, and its processor time for a copy, by 25%.

### One failure beside waiting writes

`sudo python3 -m testing.drivers.one_failure` makes 16 waiting writes a second, at a round trip of 40 ms. Builds without LTO took turns, three times each, on 32 quiet cores.
Each range covers meshes with and without shares, and [the journal](one-failure.md) has every run.

| p99 of `put --wait`, in s | `412e7ab7` | `38b2de6e` | Target |
|---|---|---|---|
| An archive is killed | 7.2 to 8.2 | 0.24 to 0.25 | 2 |
| It freezes, falls silent or flaps | 1.2 to 10.1 | 0.7 to 1.7 | 2 |
| It reaches only clients, or loses large packets | 7.8 to 14.9 | 0.7 to 2.0 | 2 |
| Twenty laptops each read 40 MB | 3.3 to 4.1 | 0.46 to 0.51 | 0.5 |

### Storms among unlike archives

One run each, on packet links, on a very busy host. No run of the later build broke a promise. Targets are in brackets. The journal has the traces of [`region`](a-region-goes-dark.md) and [`fast-links`](laggards.md).

| Workload | p99 wait, s | Fresh p99, s | Link bytes |
|---|---|---|---|
| `region`, at `00a09a46` | 58.9 | 15.2 | 1.368 |
| Now | 54.6 (50) | 12.8 (10) | 1.348 (1.2) |
| `fast-links`, at `00a09a46` | 13.8 | 2.9 | 1.075 |
| Now | 13.1 (12) | 2.8 (3) | 1.072 |

### One core for each archive

```sh
sudo python3 -m testing.drivers.cores --nats PATH/nats-server --seaweedfs PATH/weed
```

Three servers have a core each, and keep three copies over loopback. Every object has fresh random bytes. The peers are asked to sync, but use no TLS and sign nothing.
Figures are **for each second of a server's processor time,** since the host had a load of 55 to 220. The systems took turns, twice, with `--scale 0.4`.

| | 12 MB objects, MB | 29 kB objects, MB | Live writes that wait, from 64 writers |
|---|---|---|---|
| Target | 650 | 500 | 10,000 |
| Before writes shared work, built without LTO | 417, 393 | 187, 267 | 1,360, 1,280 |
| `00a09a46` | 476, 389 | 280, 293 | 1,440, 1,240 |
| `090a275` | 491, 505 | 371, 381 | 4,500, 3,900 |
| NATS JetStream 2.10.27 | 277, 311 | 77, 82 | 5,580, 4,480 |
| SeaweedFS 4.18 | 406, 361 | 84, 83 | 3,900, 3,740 |

**All three targets are missed.** [The journal](archive-processor.md) has the profiles.

### A write that waits

```sh
sudo python3 -m testing.drivers.cores --only live
sudo python3 -m testing.drivers.wide --archives 60
```

Each of 64 gateways waits until one write is confirmed before it makes the next. Release builds took turns, three times each, on a quiet machine with 32 cores. NATS was not in these runs.

| | `412e7ab7` | `5197786e` | Target |
|---|---|---|---|
| 3 archives: writes for each second of one's processor | 1,240, 1,249, 1,646 | **2,138, 2,148, 2,614** | 10,000 |
| The slowest 1% of waits, in ms | 97, 103, 71 | 65, 64, 53 | |
| 60 archives: processor for a write, in ms, all together | 70.8, 64.5, 55.1 | **17.5, 16.5, 13.9** | 8 |
| kB for a write | 246, 223, 198 | 113, 113, 115 | |
| Writes a second | 270, 312, 354 | 657, 676, 823 | |
| The slowest 1% of waits, in ms | 387, 323, 230 | 198, 171, 174 | |
| A gateway's processor for a write, in ms | 4.7, 4.4, 3.8 | 3.7, 3.5, 3.0 | 1 |

**Every target is missed.** [The journal](sharing-among-writes.md) has each change's gain, and what is left.

### A visit on a narrow link

`sudo python3 -m testing.drivers.visits --retired 120` sends one row at 32 kbit/s, 1.5 s and 2% loss. [The journal](a-visit-on-a-narrow-link.md#the-result) has one run on a busy machine, which misses the target with a fifth of the archives dark.

### A long history

`testing/drivers/long_history.py` builds the history of gateways that send a row a minute, each as its own batch. It then times a new laptop, behind 20 Mbit/s and 50 ms, from its start to the end of one command.
These are single runs of a test build on a very busy host.

| History | Librarian | The laptop's first command | Time | Received |
|---|---|---|--:|--:|
| One station, one year | No | `get` of the last day | 1.4 s | 0.60 MB |
| The same | No | `tail` of it | 0.7 s | 0.02 MB |
| The same | Yes | `get` of the first day | 0.9 s | 0.05 MB |
| The same | Yes | `get -r` of the year | 5.0 s | 9.1 MB |
| One station, 120 days | Yes | `rows` of one week | 1.2 s | 0.22 MB |
| 420 stations, one day | Just after its round | `tail` of every station | 2.7 s | 2.5 MB |
| The same | The same | `ls --since`, for the last hour | 2.0 s | 1.0 MB |

### Many small files

`testing/drivers/many_files.py` has a new laptop mirror files of about 1 kB on loopback. The target is three times `tar -x` and one `sync`.
It is missed. In three runs of `9ccf95d6`, built without LTO, on 32 quiet cores, 20,000 files took 3.4 to 3.6 s, which was 3.6 to 3.7 times. With nothing changed they took 0.7 to 0.8 s.

### Queries

`testing/drivers/queries.py` has DuckDB read 3,984 small CSV files on loopback, with eight threads. Every target is missed. These are three runs of a release build, on 32 quiet cores of an AMD EPYC.

| In seconds | First query | Second query | Target |
|---|---|---|---|
| `rclone serve s3` | 2.2, 1.8, 2.0 | 1.7, 1.4, 1.4 | |
| `rows` | 1.7, 1.7, 1.6 | 0.70, 0.68, 0.76 | Half of rclone's, and then a fifth |

`testing/drivers/many_rows.py --days 1158` gives a hundred million rows. In one run on a very busy host, `rows` took 128 s, in 275 MiB beside the node's 105. Saving them first took 20 minutes.

The other ways were timed on a very busy host, with an optimised build without LTO. There rclone took 2.0 to 2.3 s, and then 1.8 to 2.0.

| In seconds | First query | Second query | Target |
|---|---|---|---|
| Our S3 | 3.1, 2.9, 2.8 | 2.5, 2.6, 2.4 | Half of rclone's, and then 1 |
| Our fsspec | 5.0, 5.0, 4.7 | 4.0, 4.4, 4.4 | 3 |
