# First copies first, and one gauge

Status: current

**The problem.** With [referrals](choosing-archives.md) and [one budget](one-budget.md), `home-servers` still took 1.27 times its floor. An older program
had got 1.07 when no gateway could dial a thin archive. The rules for load had grown meanwhile, and there were five estimators of rate.

## Where the slowest 1% waited

We logged each gateway's sessions and batches, and each archive's frames by kind, second by second. The slowest 1% are the last objects of the
largest backlogs on slow radios. Most of those gateways rightly stay at a thin archive, whose line has room for them. **They waited behind spreading.**
A thin archive fetched further copies at 1 MB/s, which is all its line, while its gateways got a third of their rate in. And every fast archive fetched
the whole storm as it came, on the processors that receipts need. `Busy` did nothing about either, since it began at 13 MB/s of first copies.

Each row adds to the last, and is one run on 8 cores. The last two columns are the median seconds by which a gateway ends after its floor.

| `home-servers` | p99 over floor; worst gateway; link bytes | Slow radios at thin archives | Fast radios at fast ones |
|---|---|---|---|
| `27ae34f`, on another machine | 1.27; 2.5; 1.114 | | |
| One gauge. A thin archive ranks no further copies while first ones arrive | 1.14; 3.4; 1.114 | 2.2 | 1.6 |
| Nor does any other. A gateway that moves hangs up at once. Two runs | 1.16; 2.6; 1.108 and 1.08; 2.9; 1.105 | 2.7, 1.5 | 0.9, 0.8 |
| The pause is checked at each request, and what is short of copies is left to its relay for 6 s | 1.08; 1.9; 1.104 | 1.1 | 0.8 |

Our wrong guess was that holding back the ranking was enough. Producers that had been ranked already went on being asked for, and whatever a late
have-list showed with two copies was asked for by 27 archives at once.

**The rule is local:** an archive asks for no further copies while an upload is arriving there. It needs no message, and no knowledge of what is scarce.
It lasts until the archive has been behind for 20 s. We tried 45: `storm` waited as long (30.1 s) and converged in 49 s, not 44. A storm that lasts for
hours gains nothing from it, and needs nothing, since a few seconds are then a small part of its floor.

At first an archive took the wait for a large object's hash for having caught up, and began a new pause. Traces of a refill beside a steady upload
showed one object of 4 MiB every 20 s. That wait now counts as being behind. The workloads below were measured before this.

**The price** is that for those 20 s an object has just three copies. `home-servers` converges about 12 s later. When `rough-storm` loses ten archives
in that time, a few objects have no live copy until they return, and the lab's `repair_s` was 53 and 66 s, against 28. `dark-third` repaired in 61 s, and had in 57.

## One gauge

`sync/line/gauge.rs` is the best recent rate, over a span that its user chooses. It now serves both ways of a line, a gateway's window and pace, and an analyst's window.
An archive measures its uplink by sending padding at the lowest priority and reading that same gauge, so other traffic adds to the measurement where it used to spoil it.
Of 60 readings of lines of 10 Mbit/s, 47 were 10.0 to 11.2, and the rest were lower, down to 4.0. Bursts had read 5 to 9.

The gauge's first form kept a fault of the window's own estimator: if one acknowledgement covered all that was in flight, there was never a sample. A test has it now.

| `scripts/count-load-rules.sh` | `294150e` | `27ae34f` | `5c9af3b` |
|---|---|---|---|
| Estimators of rate, counted by hand | 4 | 5 | 1 |
| Messages | 9 | 6 | 4: `Queue`, and `Padding`, `Speed` and `Refer` for knowing a line |
| Constants | 74 | 91 | 78 |
| Lines | 2,110 | 2,720 | 2,471 |

The script used to leave out the windows, the measuring of lines and referrals, and gave 56 constants. **There are still more than at `294150e`,** which knew nothing of thin lines before a storm.

## Each rule switched off

[The switches](../experiments/load-rules/README.md) are kept. *Scenes* are the simulator's four, in seconds for three seeds, with seconds of false alarms in brackets.
Their limits are 52, 52, 74 and 74. Workloads ran once on 8 cores, unless more are shown. One build's runs differ by about 0.05 on `home-servers`, and 0.1 on `sick-archives` and `overload`.

| Off | Scenes | Workloads and tests | |
|---|---|---|---|
| Nothing | 45, 38, 39; 36, 39, 37; 55, 45, 45; 57, 56, 56 | `home-servers` 1.07, 1.10. `overload` 3.85 | |
| `Busy` | | `flood` at 0.3: 2.4, 3.5 against 2.5, 3.4 | **Deleted** |
| An archive that lags claims no queue | | `sick-archives` 1.17, 1.09 against 1.08 | **Deleted** |
| Timing each source's answers | 48, 43, 42; 38, 38, 38; 53, 46, 45; 59, 57, 59 | | **Deleted** |
| Another rule for turns while the line is full | 42, 41, 42; 38, 38, 40; 51, 45, 46; 62, 57, 58 | | **Deleted** |
| Uploading on while moving to a fast archive | | With it, `home-servers` 1.14, and 1.107 bytes against 1.101 | **Deleted** |
| More room for a parcel to begin than to go on, too | 50, 49, 42; 40, 38, 41; 55, 46, 46; 61, 55, 58 | | Kept |
| The uplink's budget | 106 (29), 112 (32), 108 (35); 123 (5), 123 (8), 122 (7); 134 (33), 62 (17), 65 (14); 59, 54, 56 | | Kept |
| The first in the queue is free of it | The same | Behind a delay of a second, a fifth of the line is used | Kept |
| It takes over as the last one's bytes arrive | The same | A queue of 1.17 s, or 89% of the line. The tests allow 1 s and 90% | Kept |
| Withdrawing from a queue | 56, 58, 56; 57, 55, 58; 87, 54, 59; 57, 56, 54 | | Kept |
| Shuffling producers | 50, 46, 48; 47, 44, 41; the rest the same | | Kept |
| Asking for a random part | 54, 46, 45; 46, 48, 46; the rest the same | | Kept |
| A request in a queue takes none of the downlink | The third 59, 53, 52; the fourth 78, 74, 77 | | Kept |
| Not blaming a partner for our own queue | 44, 36, 41 (4); 37, 40, 35; 61, 58, 57 (1); 61, 58, 62 | | Kept |
| Sparing thin sources | The third 55, 52, 51 | `home-servers` 1.11 | Kept |
| A gateway's smaller window in a queue | The same | `overload` 4.10 | Kept |
| Word less often in a queue | | `overload` 4.13, and 1.131 bytes against 1.121 | Kept |
| Rests among live writes | | `short/revocation`, live p99, nine runs: a median of 105 ms (61 to 184) against 71 (27 to 123) | Kept |
| Those, and rests when short of processors | | The same, three runs: 95, 136, 210. `flood` the same | Kept, weakly |
| Six seconds for a relay in a storm | | `home-servers` 1.13 | Kept, weakly |
| One request at a time in a queue | The second 46, 38, 43 | | Kept, weakly |
| The downlink's budget | The same | `home-servers` 1.12 | Kept on reasoning: without it a repair can wait behind 48 answers of 4 MiB |
| Expecting an answer's size from its objects | The same | | Kept on reasoning: without it only four requests are open, however small |
| An eighth for lower priorities | The same | | Kept on reasoning: without it endless first copies could starve repair |
| The allowance for far peers | The same | | Kept on reasoning: no scene has a far peer |
| A shorter place on the thinnest lines | The same | | Kept on reasoning: at 30 kB/s a place would last 6 s |

## The figures

Commit `5c9af3b`, before the cheaper failover, built without link-time optimisation. Packet links, on 8-core virtual machines that ran nothing else,
though the two runs of `overload` shared one. Cells list every run, and no promise was broken. *Declared* gives every archive its true `--uplink`.

| | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Converged, s |
|---|---|---|---|---|---|
| `home-servers` at `27ae34f`¹ | 19.6 | 1.27 | 2.5 | 1.114 | |
| Now | 16.8, 16.8, 17.0 | 1.10, 1.10, 1.11 | 2.0, 2.2, 2.3 | 1.103, 1.104, 1.104 | 102, 103, 103 |
| Declared | 16.9, 17.1, 17.6 | 1.11, 1.12, 1.15 | 2.3, 2.3, 2.5 | 1.102, 1.102, 1.103 | 103, 103, 104 |
| Gateways that have synced once¹ | 16.5, 17.2 | 1.08, 1.12 | 1.7, 2.3 | 1.097, 1.098 | |
| The target | | 1.08 | 1.7 | 1.10 | 105 |
| `field` | 29.2, 29.3, 29.4 | 1.41, 1.43, 1.45 | 3.9, 4.4, 4.5 | 1.147, 1.148, 1.149 | 59, 60, 63 |
| Declared | 29.2, 29.4, 29.5 | 1.42, 1.42, 1.43 | 4.2, 4.3, 4.5 | 1.146, 1.147, 1.149 | 59, 60, 61 |
| Gateways that have synced once¹ | 28.0, 29.6 | 1.33, 1.43 | 4.5, 5.1 | 1.143, 1.147 | |
| The target | | 1.35 | 3 | 1.15 | |
| `overload` at `27ae34f`¹ | 85.0 | 3.91 | 39 | 1.120 | |
| Now | 84.2, 84.3 | 3.90, 3.92 | 39, 41 | 1.122, 1.123 | 90, 90 |
| The target | | 3.8 | | 1.13 | |

¹ Ended at the last receipt, so the promises were not checked. Most of those with gateways that had synced are of slightly earlier builds.

In single runs of earlier builds against `27ae34f`, `dark-third-calm` gave 1.23; 1.9 against 1.26; 5.2, `sick-archives` 1.08; 2.8 against 1.32; 3.3, and `storm` without
its history 1.08; 1.6 against 1.10; 1.7. **`rough-storm` gained nothing and cost more bytes:** 1.38 and 1.52, with 1.202 and 1.216, against 1.42 with 1.190. Declaring gains nothing over measuring.

## What is left

- **`home-servers`.** The worst gateways are fast radios that first dialled a thin archive. Moving costs them 0.55 s on a floor under 2 s, and the fleet 0.5% of its bytes.
  Only knowing before the first dial would save that. Two runs of earlier builds on another machine gave 1.08; 1.9.
- **`field`.** In a traced run, nearly every gateway in the slowest 1% had moved off a thin archive, for 1.5 s, and most had been given a new address once or twice, for about 3 s each.
  A thin archive that draws 19 gateways is overloaded even by those that stay. Moving more of them would cost more bytes than the target leaves, and was not tried again.
- **`overload`** is bound by the archives' downlinks. In a traced run each took 182 MB, all of it first copies and none of it twice, at about 2.3 of its 2.5 MB/s from the tenth second on.
