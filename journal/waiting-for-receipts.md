# Waiting for receipts in the national storm

Status: current

## The question

In [the national storm](national-storm.md), the slowest 1% waited 6 s for receipts. What keeps the archives so long?

We tried one machine first. With 36 archives, 4,000 producers and 900 gateways, each rented archive has as many visitors as in the target. The p99 was 1.18 times its floor, and receipts took 1.3 s.
So the cause grows with the number of archives. With 120 of them, each got a sixth of a core, and most objects were never replicated. That run says nothing of the protocol.

Only more machines can say where a rented archive's time goes among 120, and what the final code then achieves.

## What was changed

The profiles of those two runs showed work that grows with the archives or the producers, all of it under the engine's lock.

- **Every `sync` has three archives call the roll,** and every archive answers. In a storm all of them called back to back. A call now has to be earned, at 50 µs for each pair of archives, so the waits that come meanwhile share the next one.
- **A call looked at every archive again for each answer.** Beyond 40 archives, one step now takes in the answers of a few milliseconds.
- **Each batch ranked every archive,** for its standbys and for each partner. The keepers and those that have the batch are now ranked first, and the rest only if one of them could win. The choice is the same.
- **The summary for visitors counted every producer afresh.** It now counts those whose claims have changed.

They were played together, once for each workload, and took 236 core-hours. The build has others' work too, and idle archives used a tenth to a quarter less processor time on these machines. So we cannot say what each change gains.

| | `6f2ac976` | `b82db626` |
|---|--:|--:|
| p99 over floor, in `national` and `national-region` | 1.94, 2.17 | 1.58, 1.53 |
| The mean object's wait for receipts, s | 2.1, 2.7 | 1.2, 1.4 |
| That of the slowest 1% | 6.2, 6.5 | 5.3, 2.8 |
| Their silences and failovers | 4.0, 3.5 | 0.4, 1.1 |
| A rented archive's share of a core, from 30 to 40 s | 61%, 67% | 29%, 41% |
| The largest archive, MiB | 192, 240 | 215, 214 |
| Converged, s | 107, 108 | 126, 105 |
| A home archive's traffic from 60 to 70 s, kB/s | 22, 34 | 82, 98 |

The last row is worse, and we have not traced it. Some relays at rented archives still take 5 s at the peak. Four archives' profiles have no one large cause left: the kernel has 15%, signatures 13%, the review of shares 6% and the dialler 4%.

## Measured again at `879f1eee`

These are single runs on one shared machine, at the same time, with a build at optimisation level 2.

With 120 archives, six copies and 20 gateways on loopback, an archive moved 1,269 MB a day at 11 writes a second, and 346 MB idle. Each is scaled up from 20 s.
[Earlier](chatter.md) those were 1,139 and 214. So the number of archives alone does not explain the national fleet's 3.1 GB.

`shares-repair.toml` converged in 141 s on packet links. The earlier 93 s were 1.8 times what the lines allow.

One guess at the traffic after the storm, from the code and not tested: further copies make way whenever first copies arrive, as the next section describes.
Live writes never stop in `national`, so the storm's copies may simply be made later.

## A live write behind further copies

In `churn`, a live write had three receipts in 130 ms until further copies began, at 20 s. Then it took four times that, even at archives with 1 Gbit/s, whose partners are home servers.
A first copy passes the queue in the archive, but not the one in its modem, and further copies kept a quarter of a second in flight there.

Now, while first copies arrive, the rest gets only one round trip's worth. Each row is one run on a busy machine. The ranges are over the spans of ten seconds from 20 to 60 s.

| | A live write's receipts at home servers: p50, p90, ms | Worst gateway | Converged, s | A read's p99, s |
|---|---|--:|--:|--:|
| Before | 420 to 740, 1,170 to 1,560 | 4.0 | 106 | 8.1 |
| Further copies leave no queue | 160 to 200, 350 to 450 | 4.3 | 118 | 13.5 |
| **Nor do long control messages** | 140 to 190, 280 to 470 | 4.2 | 120 | 12.2 |

So it is a trade: readings come first, and the last copies 13% later. We do not know whether the slower reads are its doing. Fetching only from fast archives meanwhile might win the time back, and was not built.

**We had expected the worst gateway to follow, and it did not.** Single writes still wait 7 s, and their partner is given up only at the end of that. We suspect that the push stands behind a long control message to the same partner, which restarts its timeout.
One run of `rough-storm` gave 3.75, within its earlier range. That gateway was in its start check.

## A `sync` that exited 3

The test in which a liar slanders an honest archive once failed so, under load. It passed 48 times in 48, sixteen at once, so the cause is not found.
Two of its three archives cannot reach each other. An archive gathers a confirmation's signatures only from those that it is connected to, so a gateway that has failed over to either of the two would be told no. That is a guess from the code.
