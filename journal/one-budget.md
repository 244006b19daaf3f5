# One budget: count what has arrived, and let requests wait

Status: replaced in part by [first copies first](first-copies-first.md), which deleted `Busy` and some other rules

[A later page](first-copies-first.md) deletes more of these rules, and has a fuller count.

**The problem.** [The cure for thin lines](thin-lines.md) judged a line by how late the peer's *program* echoed a mark. A busy
processor, or a line that gateways had filled, read as a thin line; the budget shrank, and the line stood idle. Nine messages spoke
of load. `overload.toml` took 4.9 to 5.6 times its floor, where its archives' lines need 3.3 before any header.

[The rules below](#the-rules-as-they-were-built) replaced it. Nothing there looks at lateness. The kernel says what has been
acknowledged (`TIOCOUTQ`, read every 25 ms while bytes are in flight), and the simulator models that.

| `scripts/count-load-rules.sh` | `294150e` | Now |
|---|---|---|
| Messages about load | 9 | 2: `Queue` and `Busy` |
| Constants | 56 | 56 |
| Lines, without `Delegate`'s | 1,765 | 1,851 |

**So there are fewer messages and no fewer numbers.** The two estimators that archives ran on lateness are one counter, used each
way. Those in `net/window`, `publisher/pace` and `reader/window` are as they were: they run on gateways and analysts, and none of them
feeds an archive's. The count leaves out the four messages of [choosing archives](choosing-archives.md).

## What we got wrong on the way

The simulator's scene of three thin archives that alone have the data took 59 s before, and its test allows 105.

- **Equal turns for all who ask** took 97 to 200 s. Seventeen answers crawled along together, most were for the same batches, and none
  could be passed on until all were nearly done. `Later` had been hiding that. Now answers leave in the order of asking, and an asker
  withdraws its request once another archive has the batches.
- **Asking only one queuing archive at a time** did not help, and we dropped it.
- **Leaving a connection's own bytes out of the budget,** so that a few could always send, favoured those that had most in flight: one
  peer of four got 7% of the line. Now only the first in the queue is free of the budget.
- **Allowing two round trips for a far peer** brought back false alarms, for up to 74 s. A new connection's quickest heartbeat has
  waited in our own queue, so every peer looked far. It is a round trip and a quarter now.
- **Lowering the rate whenever somebody waited** took our own busy processor for a thin line. It now falls only if half the budget stayed unacknowledged throughout.
- **Preferring the source that had answered soonest** left one idle for good, if it had been timed while our own line was slow. A test of
  refills found that. Sources take turns again, and their times only limit how much they are asked. The workloads below were played before this was mended.
- **In `overload` the budget was not the main thing.** The archives' counters showed gateways filling the lines downwards for 25 s, while
  only a quarter of each uplink was used. Each gateway kept 256 KiB on its way, which together is half the storm. Now it keeps one batch.
- **By itself this design made `home-servers` worse,** 1.37 and 1.55 against 1.19. The first connection can fill a thin line, and thin archives
  are asked again as soon as their queue is gone. It needs gateways and fetchers to know which lines are thin.

## Each rule switched off

[The switches](../experiments/load-rules/README.md) are kept. *Scenes* are the simulator's four, in the order of the older entry: seconds
for two seeds, with any seconds of false alarms in brackets. Workloads ran on 8 cores, once unless more are shown, and give p99 over floor,
and then the worst gateway. One build's runs differ by about 0.15 on `overload`, 0.1 on `home-servers`, and 1 on `flood`, so small differences mean nothing.

| Off | Scenes | Workloads, against the same with it on | |
|---|---|---|---|
| Nothing | 73, 71; 69, 59; 64, 59; 48, 53 | | |
| The uplink's budget | 57, 57; 98 (47), 67 (23); 101 (33), 101 (34); 123 (8), 125 (7) | `field` 1.96 against 1.62. `overload` the same | Kept |
| Withdrawing from a queue | 78, 77; 82, 66; 100, 88 (6); 72, 71 | | Kept |
| Shuffling producers | 70, 72; 67, 56; 90, 82; 67, 70 | | Kept |
| Timing each source's answers, which then also ranked them | 83, 83; 68, 66; 65, 65; 58, 53 | | Kept |
| Not blaming a partner for our own queue | 64, 67; 99, 77; 70, 58; 52, 51 | | Kept |
| The downlink's budget | 53, 52; 57, 61 (8); 67, 62; 51, 53 | | Kept, though it costs time |
| An eighth for lower priorities | 63, 64 (2); 74, 54; 65, 65; 52, 51 | | Kept |
| A gateway's smaller window | | `overload` 4.41 against 3.93 to 4.10. `flood` 5.4 against 3.5 | Kept |
| Word less often in a queue | | `overload`'s link bytes 1.131 against 1.123 to 1.125 | Kept |
| Longer for a heartbeat in a queue | The same | `overload` 4.22 against 3.82 to 3.97 | Kept, weakly |
| Sparing thin sources | The same | `field` converged in 78 s against 58 to 62 | Kept, weakly |
| Asking only 100 ms ahead in a drain | 65, 61; 72, 54; 64, 59; 48, 53 | `dark-third-calm` 1.24, 1.35; 4.3, 5.9 against 1.33, 1.51; 4.1, 2.8. `storm` 1.06, 1.07, 1.12; 1.4, 1.3, 2.2 against 1.07, 1.12, 1.14; 1.3, 1.8, 1.9. `flood` the same. `field` 1.39 against 1.44. `home-servers` 1.26 against 1.30 | **Deleted.** It helped the worst gateway of `dark-third-calm`, and cost the p99 nearly everywhere |
| `Busy` | | `flood` 4.7 against 3.7 and 5.0. On 32 cores, in other runs, twice as slow | Kept |
| `Crowded` | 68, 73; 68, 56; 64, 59; 48, 53 | With `Delegate` off too: `home-servers` 1.16, 1.28 against 1.21, 1.28. `field` 1.43, 1.45, 1.49 against 1.44, 1.44, 1.48. `sick-archives` 1.23; 3.7 against 1.29; 2.5 | **Deleted** |
| `Delegate` | 72, 65; 81, 57; 67, 54; 50, 50 | The same runs | **Deleted** |

Not switched off: the throttle, which is for live writes; stalling, without which a frozen peer holds the budget; and the allowance for far
peers, which no workload here needs. Repair has no class of its own in the server's queue. The asker puts it first, and asks only a second ahead.

## On real processes

Packet links but for `flood`, on 8 cores. Each cell is p99 over floor (p99 wait, s); worst gateway; link bytes; seconds to converge. "After" also has
referrals and, where marked ¹, the new failover, which sends bulky objects last and so lowers the floor. With neither, `overload` gave 3.93 to 4.10.

| | Before | After |
|---|---|---|
| `overload`¹ | 4.94 (108); 56; 1.143; 120 | 3.82, 3.87, 3.96, 3.97, 4.13 (82 to 89); 36 to 45; 1.123 to 1.125; 88 to 94 |
| `home-servers`¹ | 1.19 (19.3); 3.5; 1.111; 119 | 1.22, 1.26, 1.26, 1.30 (18.6 to 19.9); 3.4 to 4.2; 1.126 to 1.131; 88 to 90 |
| `field`¹ | 1.58 (35.5); 8.5; 1.170; 68 | 1.39, 1.44, 1.49 (28.6 to 30.7); 3.8 to 4.6; 1.157 to 1.160; 58 to 62 |
| `storm`¹, without its history | 1.08, 1.08 (30.2, 30.4); 1.7, 1.8; 1.088; 43 | 1.06, 1.07, 1.07, 1.12 (29.3 to 30.9); 1.3 to 1.8; 1.089; 43 |
| `flood`¹, at two fifths | 2.8, 3.3, 3.5, 4.3 (4.2 to 6.5); converged in 19 to 33 | 2.9, 2.9, 2.9, 3.5 (4.4 to 5.2); converged in 18 to 21 |
| `dark-third-calm`¹ | 1.69 (49.7); 7.7; 1.166; 123 | 1.24, 1.35 (36.3, 39.6); 4.3, 5.9; 1.160; 88, 100 |
| `sick-archives` | 1.32 (37.5); 5.5; 1.149; 247 | 1.23 (34.9); 3.7; 1.144; 232 |

The "after" runs are of three successive builds, most of them with rules that were then deleted. `home-servers` waits as long as it did, costs more
link bytes, and converges sooner. Its thin archives now fetch at their full rate all through the drain, on processors that the lab shares with it; we
have not shown that this is why it gained nothing from referrals.

## What is left

- `overload` is a little over its target of 3.8. We reckon that with headers and acknowledgements the lines need 3.6, and that the rest is
  the wait for the archive that drew the most gateways.
- Behind a proxy it is the proxy that acknowledges, and off Linux nothing is known, so there TCP alone shares out the line.
- On a fast line, connections that each have more than 192 KiB to send all take their turn at the front, so the budget does not bound them.

## The rules, as they were built

- **A node counts what crosses its line,** each way: upwards, what the kernel has had acknowledged, and downwards, all that
  arrives. The line is taken to carry the best recent rate. Lateness plays no part, so a busy processor is not taken for a thin line.
  The same **gauge** gives a gateway's window and batch size, and how far ahead an analyst reads.
- **An archive has one queue for all that it sends,** in order: long control messages, live writes, other first copies by priority and then by age, further copies, padding. The first
  connection in it goes as fast as TCP lets it. The others send only while what is unacknowledged is within a quarter of a second of the
  line, and no further parcel is begun until a quarter of that is free. Short control messages, heartbeats among them, wait for nothing.
- **The third copy leaves by whichever line has room.** If a partner would get to it sooner, the first archive sends only the second copy, to that **carrier**, and the third
  archive collects it from there. While its line is full, an archive draws its partners by lot, in proportion to what each has to spare, and forwards nothing to standbys.
- **A push that much later ones have overtaken goes to another partner.** It is then that one connection which holds it up, and not the line.
- **A crowded archive lets backlogs wait at their gateways.** It is **crowded** while they bring more than its line passes on. It grants each a window, in proportion to what that has left.
  If it has much more than its share of the mesh's uploads, it asks those with the most to move to other keepers. They go between two batches, so nothing is sent twice.
- **A request waits in that queue, and one message says for how long.** An archive with a queue, or a thin one, is asked only for what
  nobody better has, and the request is withdrawn when somebody better gets it. A queue excuses silence for 90 s at most, so it is no
  cover for a false claim. Archives that have to wait ask for a random part of what they lack, so that they can then serve each other.
- **A node asks for a second's worth at a time,** from the archives that have least to do for it.
- **A gateway that is told of a queue keeps one batch in it,** or three seconds' worth. More would only take the archive's line from the
  copies that the queue is waiting for.
- **Giving up adds no load.** A request or a relay that is given up is withdrawn, and a wait for a node's own line is held
  against nobody else.

Analysts' reads are outside these budgets. They take what TCP gives them, and the budgets yield.

## Back within the tests' first limits

Two tests had been loosened after they failed. Their limits are back: twice the lines' own time and 10 s for the four scenes, and a second of queue.
Counting what each archive sent, and when its line stood idle, showed four causes.

| Cause | Cure | Scenes, in seconds, for two seeds |
|---|---|---|
| | | 78, 83; 59, 77; 55, 63; 54, 56 |
| A request that waited in a queue counted against the asker's own line, whose estimate then fell, so half the archives asked for nothing | It does not count | 53, 58; 61, 67; 55, 63; 54, 56 |
| Six parcels left each thin line at once, and each took 3 s | No further one is begun while the line is full | 59, 60; 73, 63; 49, 46; 45, 43 |
| A rented archive that served only thin ones took its own line for thin, and said that it had a queue | The budget starts from the measured speed | 59, 59; 42, 59; 49, 47; 46, 44 |
| Everybody asked the three holders for the first batch of each producer, so they sent each 2.5 times | Those who must wait ask for a random part | 61, 60; 41, 47; 36, 39; 38, 39 |
| The limits | | 74; 74; 52; 52 |

The queue of 1.17 s came at each change of the first place, when two connections had full sockets. The new one now takes over as the old one's bytes arrive.

What lost: having everybody ask the same holder for a batch, and that holder putting the others last (41, 39; 42, 37 in the last two scenes, with more code);
and cutting off an answer that has begun once somebody else has the batch (120 and 111 in the first). The first random choice let a false claim escape, since
that is judged by failures at one position. A test caught it.

With all that, about one run in ten had a false alarm. A connection had lost six packets in a row on a full line, and TCP left it silent for 26 s. It was not
ended, because of the rule that gave a heartbeat 20 s where there is a queue, which is just as long as an archive stays live. Without that rule, eight seeds of
each scene took 60 to 67, 40 to 52, 36 to 40 and 34 to 37 s, and none had an alarm.
