# Failing over: race a rival, do not trust a timeout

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

**One debt, not five timers.** The watch had a deadline each for the roster, withheld records, receipts and a crawl, and none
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

**Left.** A failed archive still costs about five round trips, not one or two: two to notice, two to dial, one to check in.
