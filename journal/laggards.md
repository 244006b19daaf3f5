# A connection that crawls

Status: current

**The problem.** After [carriers, windows and moves](all-the-uplinks.md), `fast-links` waited 14 s where the protocol needs about 11.

**The trace.** The slow uplinks were full from the first second to the twelfth, and 18% of that was headers, acknowledgements and repeats. Only 3.5% of the copies were duplicates. Two things were wrong:

- **Some pushes waited 7 to 12 s behind one connection,** while later ones left by others. That partner's downlink was full, and TCP had backed off. The sender's own line was full too, so it blamed no partner.
- **The fast uplinks carried 8 to 10 MB/s of their 15** in the first six seconds. An archive keeps a quarter of a second of its *estimated* line in flight, so a low estimate confirms itself.

**The choice.** Pushes leave oldest first. So if a much later batch has gone to one partner while another's is still here, it is that connection which holds it up, whatever the state of our line.
Such a *laggard* is passed over, and its pushes that have not begun go to a better partner. And while its estimate is still rising, an archive keeps half as much again in flight.

Each figure is one run of a shortened `fast-links` on packet links, at a load of 60 to 160. It is the wait of the fifteenth slowest picture.

| | s | |
|---|---|---|
| Before | 14.0 | The whole workload gave 13.8 |
| Fast lines keep 2.5 times as much in flight | 14.1, 14.9, 16.1 | A fifth of their packets were repeats |
| 1.5 times | 13.7, 14.1 | |
| That, laggards after 0.4 s, and more moves | 16.9 | |
| **Laggards after 0.75 s, and 1.5 times while the estimate rises** | 13.6 | No push sat behind one connection any more. The whole workload gave 13.1 |
| Three changes to the thresholds for carriers, on top of that | 13.4, 13.2, 16.6 | Left out |

**The gain in the p99 is within the noise, and the target of 12 s is missed.** We kept the rule for what the trace shows. What is now last is at the fast archives, which have been given
a little more than their share while the slow lines run dry at 11 s, and the largest cameras.
