# Failing over: race a rival, do not trust a timeout

Status: replaced in part by [a standby that watches](watching-standby.md), for the standby, by [one budget](one-budget.md), for slow archives, and by [a log for each priority](priorities.md), for the order of sending

**The problem.** An archive that is cut off or frozen says nothing, and neither does a bad radio. The first
version left an archive after 4 s plus three round trips of silence, and dialled the next every 2.5 s. Two
workloads showed that no setting of those would do:

- `dark-third.toml` at scale 0.05: gateways lost 5 to 17 s, and the p99 was 4.4 times the floor.
- `bad-links.toml` (10 to 48 kbit/s, round trips of 1 to 4 s): the timeouts fired on healthy links. The p99 was
  2.2 times the floor, and the radio carried 1.36 times the payload.

## The options

| `bad-links.toml` | p99 over floor | Link bytes |
|---|---|---|
| Timeouts (the `baseline` commit) | 2.2 | 1.36 |
| **Keep the connection, dial a rival, and take whichever speaks first** | 1.11 | 1.14 |

One run each; [BENCHMARKS.md](../docs/BENCHMARKS.md) has repeats. The second row also has two smaller
changes, below. A doubt now costs a few packets, so it can come after two or three seconds. If the link is at
fault, the rival is held up just as much and the old connection wins.

Two more things were wrong on those links. The gateway's `Hello` shared a 16 KiB TLS record with body bytes,
so the archive could read none of it for 13 s. And a "crawl" was anything under 1,500 B/s, which is a healthy
9,600 bit/s modem.

## Slow archives

A gateway cannot tell a slow archive from a slow link, but the archive can: it sees the others' have-lists pull
ahead. One that has less than most others had two seconds ago, and whose relays are slow, says `Crowded`, and its gateways dial rivals. They
do that at most twice in a row, since everyone may be behind.

## Wrong guesses

- Word from the archive every second was cheap in payload, and not in packets: with its ACK it is about 130 B,
  0.4% of a 256 kbit/s radio, and packet links came out at 1.099 against a limit of 1.10. The gateway now asks
  for word every three round trips, between 1 and 4 s.
- The silent archive was itself the first rival, in case only the connection had died. Redialling it restarted
  every other deadline, so an archive without a quorum, or one that withheld records, could keep a gateway for
  ever. Process tests found both.
- After a failover the gateway only asks for receipts for what it has sent already. If the one archive that has
  the batch garbles it, everybody waited for that archive. The simulator found it (seed 149); the gateway now
  sends it again to an archive that cannot get it.

These deadlines were still wrong when every archive is slow at once: see [overload](overload.md).

## On packet links

**The dials choked the radio.** With no round trip known, a gateway began a dial every second until a handshake was done,
and the kernel repeats each SYN every second. A trace of a 9,600 bit/s link showed nine dials before the first was through.
Now the first host that answers calls the others off. With that and the changes below, `bad-links.toml` went from 2.67 times its floor
to 1.34, and its worst gateway from 4.6 to 1.8 (one run each, the second on a busy machine).

**One timeout, not five.** The watch had a deadline each for the roster, withheld records, receipts and a crawl, and none
for a reply. It now times whatever the archive owes first, and silence.

**Then we tried to make a failover cheaper, and mostly could not.** [`slow-failover.toml`](../experiments/warm-standby/README.md)
has 80 gateways at 120 kbit/s, 1.4 s and 2.5% loss, and loses four of ten archives. *Late* is the mean, over gateways, of the last wait
less its floor: first for those whose link stays up, then for those whose link drops too. Two runs each, ten side by side on 8 cores.

| | Late, s | Late, with an outage | p99 over floor | Link bytes |
|---|---|---|---|---|
| **Word every two round trips, and a rival soon after one is missed** | 8.6, 6.6 | 10.8, 12.4 | 1.39, 1.50 | 1.248, 1.245 |
| Every three, and the old slack | 9.8, 10.4 | 11.6, 11.2 | 1.37, 1.28 | 1.265, 1.268 |
| The first, but an upload that moves is no sign of life | 9.5, 6.7 | 11.3, 11.4 | 1.31, 1.30 | 1.274, 1.257 |
| The first, in steps of 4 KiB and not 16 | 9.3, 7.8 | 11.0, 12.8 | 1.29, 1.42 | 1.258, 1.249 |
| The first, with a warm standby: a second connection, knocked at on doubt | 7.4, 8.7 | 12.6, 12.5 | 1.39, 1.40 | 1.257, 1.272 |
| The first, before the sender had a window of its own | 13.7, 11.8 | 17.1, 16.8 | 1.46, 1.45 | 1.307, 1.293 |

The p99 is a handful of gateways, and says little; by it our choice looks the worst. We chose by bytes and by the mean, and weakly: a
third set of runs, on a busy machine, put the first four rows within 1.255 to 1.261 link bytes, and 1.8 s of each other.
The warm standby gains nothing that can be told from noise, and costs a handshake in every drain, so it lost. A model had
promised more, but it knew when an archive had failed. On a lossy link a gateway does not, and the handshake that the standby
saves is also the time in which a false doubt ends by itself.

**Wrong guess.** We took the timers for the bottleneck, and shortening them first made `rough-storm.toml` worse (1.40 to 1.6,
one run each). The logs showed gateways leaving healthy archives. But the last row shows where the time was: TCP overran the queue at
every new connection, and delivered nothing in order for seconds.

**Left then.** A failed archive still cost about five round trips, not one or two: two to notice, two to dial, one to check in.

## What the traces showed

`rough-storm.toml` was still 1.4 times its floor, where a [prototype](two-at-once.md) with the same rules had 1.33. So we logged every step of an
upload (`BLINDMESH_LOG=debug`), and read the gateways with the slowest 1% of objects. Most of the difference was faults of ours.

| Seen | Cost | Cure |
|---|---|---|
| Bytes that the socket took counted as a sign of life. A frozen archive's host takes them, and so did a dead connection once its window gave up, which called off the rival. | 7 to 10 s | Only the archive's words count. |
| A frozen archive's host answered a dial, and had the other dials called off. Some gateways met three in a row. | 3 s each | In a failover two handshakes race, and home is dialled third. |
| The next archive was taken to have the capsule, and said `Lack` only after the whole batch. | Up to two batches | It is sent, unless that archive signed for the last batch. |
| A relay tried dead partners one at a time, and so did a challenge. | 1.25 s each | A silent partner gets 150 ms and two round trips. Then all that are as silent are pinged, and passed over until they answer. |
| The next archive lacked a batch that only one or two live ones had, and waited for it to spread. | 7 to 16 s, in `dark-third` | After 2 s it says `Lack`, unless the batch may be a large object. |
| The link idled while the gateway waited for `Resume`. | A round trip | The next batch goes meanwhile. |
| Small objects waited behind a bulky one. | 8 s of the p99 | They overtake it, in a range of their own. |

**The first cure had a price, which we did not foresee.** Failovers from healthy archives rose from 12 a run to between 20 and 29, and hit a third of the slowest
gateways. When one word is lost, the next goes before TCP's probe is due, and puts that off. So the loss is mended after 3.3 round
trips, and a rival needs 2.6. But that next word has reached the gateway's kernel, which counts packets that come out of order. Taking those as
signs of life (`net/holes.rs`) left 1 to 6 such failovers, at no cost in bytes.

**Order.** These are runs of `rough-storm` without its history. A range is split, and batches are not reordered within one, so that a restart
knows what has landed, and the rule that gives the oldest range half of the link keeps a bulky object from starving. (That rule went when each [priority](priorities.md) got its own log. Readings that never cease can now starve bulky objects.)

| Overtaken | p99 wait, s | p99 over floor |
|---|---|---|
| Nothing | 59.4, 60.4 | 1.37, 1.39 |
| Objects of more than 256 KiB | 53.6, 54.4, 55.7 | 1.34, 1.36, 1.39 |
| More than 128 KiB | 55.1 | 1.40 |
| **More than 64 KiB** | 51.8, 52.1, 52.2 | 1.41, 1.41, 1.42 |

The floor falls with the wait, so the ratio gains nothing. We chose by the seconds. A clean storm, with no history, gave 29.6 s with it and 30.3 without.

**The result.** Each cell has one figure for each run, on 8 cores and packet links. Before and after were played on the same machines, mostly in turn.
Which gateways meet the failing archives differs from run to run, and machines differ more.

| | | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|---|
| `rough-storm` | Before | 59.3, 63.3, 63.5, 63.8 | 1.31, 1.40, 1.40, 1.41 | 4.9, 6.4, 6.8, 10.0 | 1.195, 1.198, 1.200, 1.222 | 22, 24, 29, 30 |
| | After | 52.2, 52.7, 54.5, 55.2, 55.5, 56.7 | 1.33, 1.39, 1.39, 1.40, 1.44, 1.47 | 3.6, 3.9, 5.6, 5.6, 5.9, 7.5 | 1.188, 1.202, 1.203, 1.203, 1.230, 1.246 | 18, 19, 21, 21, 22, 22 |
| `sick-archives` | Before | 33.8, 36.7, 37.2 | 1.19, 1.29, 1.31 | 2.7, 3.3, 6.6 | 1.160, 1.167, 1.170 | 15, 16, 27 |
| | After | 31.8, 32.3, 32.6, 33.6, 34.7 | 1.12, 1.14, 1.15, 1.19, 1.22 | 2.5, 2.8, 2.8, 3.7, 4.9 | 1.150, 1.155, 1.158, 1.159, 1.171 | 11, 11, 11, 13, 14 |
| `bad-links` | Before | 92.3 | 1.13 | 1.6 | 1.221 | 24 |
| | After | 91.1, 91.4 | 1.12, 1.12 | 1.3, 1.3 | 1.221, 1.225 | 21, 24 |
| `field` | Before | 35.2, 35.4, 36.0 | 1.54, 1.57, 1.58 | 4.0, 4.9, 12.4 | 1.179, 1.181, 1.189 | 9, 10, 10 |
| | After | 31.4, 31.9, 32.5, 32.5 | 1.50, 1.51, 1.57, 1.59 | 6.1, 7.4, 8.5, 9.8 | 1.177, 1.184, 1.197, 1.200 | 10, 10, 12, 16 |
| `overload` | Before, after | 109, 131 | 4.98, 6.11 | 55, 69 | 1.139, 1.179 | 91, 121 |

In the two runs of `rough-storm` with the most bytes, `Crowded` moved 30 gateways and 98. We did not find out why `field`'s worst gateway and fresh p99 look worse. In both runs of `overload`, nearly all
timeouts came at one moment. We suspect that a connection between archives was dropped for silence, which the new pings can bring forward.

**`dark-third` is short of processors, on 8 cores.** With its faults taken out, its worst gateway is still 4.0 times its floor, and receipts take seconds.
Holding spreading back from a lower rate did not help (5.0). With the faults it was 6.2, 6.3 and 6.7 before, and 7.1, 7.4 and 7.7 with all the cures but the
early `Lack`. We tried that last, in a copy whose archives return after 45 s: 3.7, 4.5, 5.4 and 6.6 with it, against 4.1 and 8.1. The p99 wait was anywhere from 39 to 60 s,
and 50 s at most in the three runs from before. `rough-storm` with the early `Lack` gave 54.1 s, 1.36, 5.6, 1.193 and 19 s; the table is without it.

**What lost, or was not built.**

- *Pausing the upload during a hedge* saved about 0.01 of the bytes. But the p99 wait was 54 s against 52, the fresh p99 24 s against 19, and `sick-archives`
  1.22 against 1.17 to 1.20. It was three lines at the top of `Publisher::transmit`.
- *Letting a large object wait for another that was half sent* deadlocked in the simulator (seed 429). Now an upload that resumes merely goes first.
- *TCP Fast Open* was not built. A server ignores it unless its administrator has set `net.ipv4.tcp_fastopen`, which the lab's machines, like most, have
  not. With cookies it would not help a first dial to another archive, and without them every dial to such a server pays for its hello twice.
- *Passing small bodies on to the standby* was not built. The prototype's bound is 1.8 s and 0.018 of the bytes, when every archive has every byte at
  once. Ours would reach only the standby, and lets any archive spoil what another will blame on the gateway.
- *The visit and the first bodies in TLS's last flight* were there already.

Fast Open and passing small bodies on were [built later](cheaper-failover.md).

**Left.** A slow gateway whose link drops is still 12 s late. About 4.5 s of that is to dial again and get up to speed, and 2.5 s is what was in flight.

## One rule for slow peers

The relay, the fetcher, queries, the reader and the gateway's route kept three kinds of list of those who had let them down, and two moving averages. They now share
`Penalties`, and the relay and the reader share `UsualWait` (`peers/hedge.rs`). The usual wait is kept for each kind of request, and not for each peer,
so that a slow peer cannot set its own standard. The gateway's timeouts stay apart, in `watch.rs`: it has one peer, and nothing to compare it with. So do
the fetcher's, whose requests wait in queues by design. A relay's two flags and three sets became two enums.

Constants: three went (`FLOW_INTERVALS`, `BUFFERED_BYTES`, the reader's factor), and seven came (`FIRST_WORD`, `RACING_HANDSHAKES`, `MOST_RANGES_TO_SPLIT`,
two in `holes.rs`, the shared factor, and the length of a gateway's penalty). No message was added.
