# Thin lines: one budget for all connections, and the archive that serves decides

Status: replaced by [one budget](one-budget.md)

The design below has since given way to [a plainer one](one-budget.md).

**The problem.** On packet links, `sick-archives.toml` never ended. Two archives on 8 Mbit/s held a tenth of the data,
had each sent 255 MB of a 106 MB dataset after five minutes, and took most of their peers for dark. Stream links and the
simulator had hidden it: neither lost a packet, and the simulator gave every connection a rate of its own.

## The cause

We guessed that peers were asking for the same batches, timing out and asking again. **That was not what kept it going.**
The archive's sockets showed 36 connections with a quarter of their bytes sent twice, and peers that had sent it only a
kilobyte or two, analysts among them. Nobody was asking. Its file of stranded runs was 1 MB long.

1. Relays and answers went out on dozens of connections at once. A late partner was replaced, but still sent the batch.
2. Heartbeats were lost in that, so it took peers for dark.
3. It was far behind, so each dark peer's whole have-list was "stranded", and it told all 37 followers all of it.
4. That filled the line, the set of dark peers changed every second, and each change sent the megabyte again.

Step 3 is the lock, and was easy to cure. But step 1 is the family: nothing knew that connections share a line.

## The options

The simulator now has lines, queues and loss, and four scenes with 20 archives (`testing/sim/src/thin_lines.rs`). Each
cell is the seconds until all hold everything, and in brackets the seconds in which some archive took another for dark.

| | All on 2 Mbit/s | Most on 2 down, 0.5 up | Three on 1 Mbit/s up have it all | The same, behind a 4 s queue |
|---|---|---|---|---|
| What the lines need, at least | 32 | 32 | 21 | 21 |
| Before¹ | 118 (106) | 420 (410) | 107 (91) | over 600 (584) |
| [The askers alone](../experiments/askers-alone/README.md): a budget for fetching, withdrawals, and step 3 cured | 82 (4) | 187 (164) | 147 (121) | 212 (172) |
| And a budget for sending, with requests put off | 63 (0) | 80 (0) | 59 (0) | 55 (0) |
| **And a full first archive sends each batch once** | 61 (0) | 74 (0) | 58 (0) | 56 (0) |

¹ Run before the simulator's queues were given room for at least 16 packets, which makes the first three scenes kinder.

Askers cannot do it alone: each is modest, and there are twenty of them. Only the archive sees the sum.

## What we got wrong on the way

- **A first guess of 1 MB/s** put ten seconds of bytes ahead of a 0.5 Mbit/s line's heartbeats. It is 200 kB/s now.
- **Lowering the rate by each late piece's share** took 30 s to find a line 16 times thinner, since we were sending less
  than we allowed ourselves. When several peers are late together, the rate now falls to what was in flight.
- **Then everything looked thin.** `dark-third` went from 1.41 to 1.77, and its repair from 30 s to 54. That was mended only in part. Dark peers no
  longer count if a later piece came through, and the rate stays above a third of the line's recent best.
- **Replacing late partners fed on itself:** 1,565 replacements for 160 batches, all waiting for our own line.
- **Budgeting replies to analysts deadlocked.** We stop reading from an analyst that has much waiting, and so missed the
  echoes. Reads are outside the budget.
- **Resting between fetches during a drain** took the worst gateway from 4.8 to 3.4 in one noisy run, and delays
  convergence. We left it out.

## On real processes

Packet links, 8 cores, one run each. "After" also has what changed in gateways, the store and TCP between the two commits.

| | p99 over floor | Worst gateway | Link bytes | Converged, s |
|---|---|---|---|---|
| `home-servers`: before | 1.92 | 6.7 | 1.127 | 120 |
| After | 1.17 | 4.6 | 1.114 | 114 |
| `sick-archives`: before | | | | Not in 7 minutes |
| After | 1.62 | 8.1 | 1.204 | 264 |
| `dark-third`: before | 1.41 | 4.2 | 1.261 | 166 |
| After | 1.55 | 6.5 | 1.203 | 169 |
| `overload`: before | 4.20 | 45 | 1.131 | 102 |
| After | 5.14 | 57 | 1.218 | 120 |
| `flood` at a fifth, on stream links: before | 1.13 | 1.13 | 1.68 | 8.6 |
| After | 2.01 | 2.01 | 1.43 | 24 |
| With three times the slack on lines that have carried 25 MB/s | 2.57 | 2.62 | 1.43 | 14 |

**The last three got worse, and that is not cured.** In `dark-third` the repair takes 63 s where it took 30, and the alarm
20 s where it took 14. We suspect that requests for what is short of copies are put off like any others. With an early form
of this change and little else, `overload` was at 4.54 and 101 s, and `flood` at two fifths went from 2.7 and 23 s to 3.7
and 31 s. So part of the loss is ours. More slack on every line brought `flood` to 1.76 and 11 s, but `home-servers` to
124 s, so only fast lines get it.

Sending once was chosen on `field.toml`, whose home servers have 50 Mbit/s down and 5 up: with it the median wait was 8.7 s
and convergence 60 s, and without it 11.2 s and 82 s. Its worst gateway was worse, 9.2 against 6.9. On the even lines of
`home-servers` it gains nothing (1.32 against 1.24, on a busy machine).

**What is left.** The worst gateways are those of 4 Mbit/s whose first archive has 10. They finish in seconds, before
anyone knows that the line is thin; a gateway would have to know it before it dials. In `overload` the gateways
themselves fill the line, and nothing budgets them.
