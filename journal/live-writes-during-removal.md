# Live writes during a removal

Status: current

## The problem

On `revocation.toml`, the p99 wait of live writes was 2 to 4 s during the rewrap, and 25 to 70 ms before
it. The target is 1.5 times, or 50 ms more.

We logged, by one clock, every live write, each gateway's dials, merges and receipts, and every hold of
the engine's lock over 15 ms. We also sampled ten archives with `perf` across the heal. The runs were at
`--scale 0.2`, with the live load cut to 42 s, on 32 cores that other work kept fully busy. So they show
causes well, and sizes badly.

## What was slow

**The slowest writes had nothing to do with the rewrap.** The lab's window opens at the heal. A gateway
that wrote nothing during the partition still holds a connection that died in it. Its next write sat out
1.5 s of silence, dialled, and was then replicated in 10 to 20 ms once the archives were calm. All ten of
the slowest writes were of this kind, and they went on long after the rewrap had ended.

**The rest queued for the archives' locks.** The median wait was 250 to 500 ms while these ran:

| Work under the lock | Share of the archives' CPU | Why it hurt |
|---|---|---|
| Taking rewraps | 36% | 64 or 128 to a message, and every message that had arrived under one hold |
| The survey of capsules | 14% | Its 5 ms pause counted from the start of a step that took longer, so there was none |
| `status`, which the lab asks five times a second | 9% | A whole census each time |
| Looking at all claims afresh | over 9% in an earlier profile, then 2.5% | Done twice for each of 20 returning archives |

## Wrong guesses

- The merge's CPU: about 1 ms.
- Saving the roster under the lock: 3 to 50 ms a merge, and three merges. It is real but smaller, and it
  stays, since a machine that has seen a removal should not forget it in a power cut.
- Recalling stale flights: 9 resets among 380 gateways, and about 40 ms for the one that we traced.
- Relays over dead connections: there was no hedge in the first run. Heartbeats had closed them all.

## What changed

- **A knock.** A gateway within 100 ms of its archive, with a new write after a second of quiet, sends
  `Knock`, which is answered without the disk. After 1.5 round trips, 25 ms and its last write's wait, it
  dials a rival, the same archive first. A dead connection was then replaced in 30 to 100 ms. Radios do
  not knock: they are slow to wake, and pay for it.
- **Rewraps from other archives are queued**, and taken twelve every 4 ms. Meanwhile the archive neither
  pulls nor tells an analyst what is due, which would only bring the same work twice.
- The survey takes 64 rows a step, not 256.
- A returning archive has only its own claims looked at. A census places like claims once. Ids are
  compared as words: `memcmp` was 11% of the samples.

## What lost

- A first knock had a fixed allowance. On a starved machine gateways left archives that were merely slow:
  275 disconnections, against 26. Hence the last write's wait in the allowance.
- A short timeout on the receipts themselves needs no message, but cannot tell a slow disk from a dead
  connection. Not tried.
- Keep-alives from idle gateways would cost a radio all day.

## Figures

| | p99 before | p99 during | Rewrap |
|---|---|---|---|
| At first | 160 ms | 2,279 ms | 3.6 s |
| A knock with a fixed allowance | 132 ms | 5,074 ms | 15.9 s |
| The present knock, claims and ids | 110 ms | 1,309 ms | 4.7 s |
| With the queue too | 374 ms | 1,618 ms | 11.9 s |
| The same again, without `perf` | 27 ms | 1,038 ms | 4.7 s |

Each is one run, under other load that differed from run to run, and a p99 of 150 to 650 writes. None
meets the target.

## What is left

[Later work](engine-lock.md) found that most of what remained was the catch-up after the heal.

An analyst's own rewraps are still taken at once by the one archive that it sends them to. A survey step
and a step of the queue are sized by count, so on a starved machine they leave no gap. Each rewrap costs
several index look-ups that could be one.

The worst second is now the one in which the archives reconnect, survey and begin the rewrap all at once.
The lab's figure counts it, since its window opens at the heal, as that of `rewrap_s` does.
