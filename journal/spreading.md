# The other 27 copies: fetched, and only with what the drain leaves

Status: replaced in part by [one budget](one-budget.md) and [first copies first](first-copies-first.md), for the window and the precedence of relays. Archives still fetch what they lack.

**The problem.** Spreading moves nine times the bytes that the first three copies do, and nobody is waiting for
it. Three times it turned out to be what made the drain slow.

## Push, tree or pull

Three runs each, on 8 cores ([experiments/drain-variants](../experiments/drain-variants/README.md)).

| | `storm.toml`, no history (1 Gbit/s archives): p99 over floor | CPU a copy, µs | `dark-third-calm.toml` (100 Mbit/s): p99 over floor | worst gateway | converged, s |
|---|---|---|---|---|---|
| The first archive pushes to all | 1.003 to 1.005 | 339 to 425 | 2.07, 2.44, 2.47 | 13 to 14 | 90 to 152 |
| A binary tree | 1.004 to 1.005 | 358 to 449 | 1.68, 1.74, 1.83 | 7.7 to 8.3 | 59 to 63 |
| **Each fetches what it lacks** | 1.005 to 1.008 | 416 to 535 | 1.12, 1.13, 1.14 | 1.4 | 67 to 69 |

On fast lines pushing is a little cheaper. On thin ones it ruins the drain, because only the receiver knows when
its line is full. The pushes were not given a flow control of their own, which would have narrowed that. But
fetching is needed in any case, for repair and refill, so it is also the least code.

## Three ways in which it got in the way

**1. The disk.** In `flood.toml`, 27 GB of further copies were competing with the fsyncs that receipts wait for.
The median wait was 1.2 s, and the last 5,611 objects took until 21.8 s: a p99 of 5.8 times the floor. Each
archive already held back while it was busy itself, but the other 27 were not busy. Now a busy archive tells the
rest, and all hold back, for 10 s at most. The p99 fell to 1.6, and convergence stayed at 34 s. Run in turn later,
the baseline gave 3.4, 7.6 and 19.8, and the new code 2.0, 2.2 and 2.4.

**2. The queue.** Each archive had up to 48 requests of 4 MiB open: 15 s of a 100 Mbit/s line, which a repair had
to wait behind. The window now follows how long requests take.

**3. The line.** That was not enough. `dark-third-calm.toml` stayed at 1.5 to 1.9, and its 8 Mbit/s gateways at
three times their floor. Our guess was that 27 archives fetch each new batch from the three that have it, so
that a relay gets one share in 28. Giving relays the line first at the sender left it at 1.55. A smaller fleet
then showed where to look: 1.23 to 1.37 with 100 Mbit/s archives, and 1.14, which is all framing, with 1 Gbit/s.
A window that settles at a second's worth keeps every line full, by design. While first copies are coming in, it
now settles at one round trip's, and the small fleet gave 1.13. We found how tight it had to be by accident, from
an edit that failed to apply.

| `dark-third-calm.toml` | p99 over floor | Worst gateway | Converged, s |
|---|---|---|---|
| `baseline` | 1.65, 1.68, 1.90 | 4.3 to 5.9 | 51 to 60 |
| Now | 1.11, 1.12, 1.14 | 1.3 to 1.5 | 66 to 70 |

**The price** is in the last column: further copies come later, so for longer an object has only three. In
`dark-third.toml`, repair ends 26 to 31 s after the fault, where it ended after 19 to 29 s.

It had a second cost. Archives that fetch gently fall behind the others, which they took for a thin line, and sent
gateways elsewhere: some 50 needless reconnects in a healthy storm, and 1.107 link bytes on packet links. They now
do so only if their relays are slow as well.

The window, and the precedence of relays, have since given way to [one budget for the line](thin-lines.md). Fetching gently in a drain [no longer pays](one-budget.md), but [not fetching at all does](first-copies-first.md).

## After a third has been dark

The lab's `converged_over_floor` is over four for `dark-third.toml`. But its floor knows nothing of the archives' lines, nor that ten of them are dark for the first two minutes.
So we played smaller storms in the simulator, with 20 archives of which six went dark, and counted from their return. The floor is the payload that the slowest of those lacked, over its line.

| | Floor, s | All copies made, s |
|---|--:|--:|
| 10,000 objects of 1 kB, on lines of 10 Mbit/s | 7.8 | 12 |
| The same, with four live writes a second | 7.8 | 14 |
| 400 objects of 20 kB, with six archives on 2 Mbit/s | 30 | 36 |

Each line was full within three seconds of the return, and stayed so. The rest is labels, signatures and packets' headers. So nothing was changed, and a scene in `thin_lines.rs` now holds this to twice the floor.

**Real processes have not shown that.** One run of `dark-third.toml`, on a host that was short of processors, was cut off 66 s after the return, and had not converged. Its lines needed about 30 s.
We did not trace it. The rests that a starved archive takes between requests are the first thing to look at.

**A smaller one has.** In `dark-third-small`, five of fifteen archives miss 52.6 MB, which is 16.8 s of their lines. All had it 23.4 s after their return, or 1.39 times that. That is one run on packet links, on a host with a load of 200.
