# A standby that watches

Status: current

## The problem

At a round trip of 1.4 s, each failed archive cost a gateway about 10 s. [Two](failover.md) [rounds](cheaper-failover.md) of tuning had not changed that, and they could not. A gateway on a lossy link cannot tell
a stopped archive from a lost packet, so it has to wait, and then to dial. A warm standby had been tried, and had gained nothing, because the dial that it saved was also the time in which a false doubt ends.

Another archive can tell in well under a second. So we built the warm standby again, and this time had it say what it sees.

## The design

A gateway with 140 kB or more to send keeps a second connection, and asks each of its two archives to watch the other.

- **It moves only on two facts:** the standby's report, and a word that it has missed itself. We first meant to move on the report alone. But then any standby could take a gateway from an honest archive, and so keep a later removal from it.
- **It stops sending at the report,** since those bytes would go twice.
- **It dials home again as it leaves,** and goes back if that answers. So a lying standby wins no race that it would have lost before. That happened once in 82 moves.
- **Home forwards to the standby that the gateway names.** At first each side worked out the standbys for itself. They often differed, and whole batches went again.
- **The first two dials race,** 250 ms apart, from a backlog of 80 kB. The slower becomes the standby, so a dark first choice or a lost SYN costs no timeout.

## What it gains

[`failing.toml`](../experiments/failover-parts/README.md) has 60 gateways at 120 kbit/s, 1.4 s and 2.5% loss, and loses four of eight archives. Its p99 is mostly luck. So we took the gateways that had one failover, and subtracted the mean time of those that had none.
Each figure is one run, of 16 to 27 such gateways. The runs were side by side, on a very busy machine.

| | A failover costs, s | From the last word to the next session, s |
|---|---|---|
| No standby | 10.2, 8.7 | 7.5, 7.1 |
| **A standby** | 5.5, 6.0, 5.6 | 3.2, 3.5, 2.7 |
| The same, and the new connection starts at the old one's rate | 6.5, 6.6, 5.9 | 3.3, 3.2, 3.3 |

That is four round trips, where we wanted one or two. One of them is what was in flight, and one is the wait for a missed word. The rest is what the old archive had not yet read or forwarded, and the new connection's start.
A calm `storm` pays for it with 0.003 of its payload.

## Mending waits

An archive asks a gateway again for objects whose holders are all dark. The traces showed those taking most of the link: each 16 kB of the upload was followed by up to 192 kB of them. They now go only in turns that the upload does not use.
We did not measure this by itself.

## The result

These include [sending bodies before the check](bodies-before-the-check.md). Each cell has one figure for each run, on packet links, with debug logs, and on a machine whose load was several times its cores.
The later runs also have other changes of the same day, to the archives' routing and to priorities. `storm` had 60,000 objects of history.

| | | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|---|
| `churn` | Before | 47.1 | 1.88 | 8.0 | 1.188 | 41 |
| | After | 32.0, 32.7, 32.2 | 1.28, 1.31, 1.31 | 4.8, 4.9, 7.6 | 1.187, 1.172, 1.188 | 27, 27, 27 |
| `rough-storm` | Before | 60.1 | 1.51 | 9.1 | 1.235 | 27 |
| | After | 50.2, 54.3, 50.3 | 1.30, 1.43, 1.41 | 7.3, 6.8, 8.0 | 1.252, 1.188, 1.189 | 18, 21, 21 |
| `storm` | Before | 29.2 | 1.06 | 1.25 | 1.090 | 2.8 |
| | After | 28.9 | 1.05 | 1.23 | 1.093 | 3.3 |
| `field` | Before | 33.2 | 1.60 | 9.5 | 1.170 | 21 |
| | After | 33.1 | 1.53 | 11.8 | 1.181 | 25 |

The three runs in a row are of successive builds. The last of `rough-storm` sends small files first, which lowers its floor. After the run of `storm` we shortened the steps that a fresh page waits behind, and did not measure that.
`field` looks worse, and its median rose from 7.3 s to 9.6. Its slowest gateways waited for receipts at archives with thin lines. That run was before the routing changed, and we did not find out whether this work caused it.

## What lost, or was not built

**Starting a connection at the last one's rate** looked free, and lost by half a second. Its first form was far worse. The gauge runs down to nothing during an outage, so gateways came back with a window of two packets, and some stalled for 12 s.

**Tuning the radio's window** gained nothing. `lossy.toml` has the same links and no failure, and the link is full after its first seconds. These are one run each, and runs of one kind differ by 0.4 s.

| | Mean wait, s (floor 22.3) | Link bytes |
|---|---|---|
| **As it is** | 25.7, 25.3, 25.5 | 1.152, 1.148, 1.148 |
| Never leave the connection to the kernel | 25.5 | 1.148 |
| And a window a quarter larger | 26.0 | 1.150 |
| And BBR restarted every 2 s | 25.3 | 1.146 |
| And BBR never restarted | 29.1 | 1.150 |
| TCP Fast Open | 24.3, 24.2 | 1.149, 1.149 |

So such links cost 1.15 of their payload with no failure at all, in headers, acknowledgements and lost packets.

**Bodies before the end of the handshake** were designed, and not built. TLS's own early data needs a ticket from each archive, and a standby has given none. But bodies could go under a random key, which the gateway reveals inside TLS once the archive has proved itself.
That has no replay, and keeps forward secrecy. It can gain no more than Fast Open does, which is the last row: 1.2 s for each dial at this round trip. Against that, the gateway first learns its link's rate from the handshake. It would have to send ten packets blind,
which is what [ruined the slowest links](transport.md), and a frozen archive would waste them all. It is the only way that we see to take `storm` much below 1.04 without more bytes.

**One record of each peer's progress, with one rule for slow against dead,** was not built either. No trace blamed the number of rules.

## What is left

- A slow gateway whose own link drops loses about 5 s beyond the outage: two round trips to dial, and what was in flight. These gateways are most of `rough-storm`'s slowest 1%.
- A packet that is lost twice holds up everything behind it for up to 10 s. With the check after a start, that sets the fresh p99.
- The worst gateway is a live write on a fast link, whose floor is half a second. It has no standby, and its next archive often tries a dark partner first.
