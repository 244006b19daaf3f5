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
