# A cheaper failover

Status: current

**The problem.** Failing archives are most of what `rough-storm.toml` loses. In a trace, a gateway at 120 kbit/s and 1.4 s ended 3 s behind its floor if
nothing befell it. Its own outage added 7 s. Each failed archive added 10 to 11 s and 45 to 80 kB: about 4 s to notice, 3 s to dial, and the
rest for the batch that was cut, for rivals that had failed too, and for lost packets. A [prototype](two-at-once.md) promised 0.1 of the ratio from resuming any batch and from TCP Fast Open.

**What we built.**

- A slow upload is forwarded to two standbys as it arrives, and resumes there.
- An archive that is asked about a batch that it lacks *pulls* it from the first that signs. Before, it waited for the batch to spread, which
  kept one live write for 8 s. That replaced a rule with a timer and an exception for large objects.
- A gateway's first dials use TCP Fast Open, if it has 20 kB to send or is failing over.
- After a failure it asks for `Progress` every round trip, and not every two. Timeouts double after three failures, and not two.

## The result

Each cell has one figure for each run, on 8 cores and packet links, with a build that lacks link-time optimisation. Before and after took turns on the
same machines. These runs ended with the drain, so their promises were not checked. *Fast Open* means that the archives' hosts allow it, as with the lab's `--fast-open`.

| | | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|---|
| `rough-storm` | Before | 56.2, 57.7, 58.6 | 1.41, 1.44, 1.51 | 5.5, 5.8, 6.1 | 1.203, 1.210, 1.217 | 17, 21, 21 |
| | After | 55.1, 55.7, 56.4 | 1.40, 1.43, 1.44 | 9.0, 11.0, 11.6 | 1.189, 1.203, 1.214 | 18, 20, 20 |
| | Fast Open | 51.7, 52.3, 53.1 | 1.34, 1.34, 1.35 | 7.9, 8.5, 8.5 | 1.187, 1.197, 1.200 | 18, 18, 18 |
| `field` | Before | 28.6, 29.3 | 1.39, 1.42 | 3.4, 3.9 | 1.149, 1.149 | 6, 7 |
| | After | 28.2, 28.5 | 1.36, 1.38 | 3.9, 4.3 | 1.134, 1.136 | 7, 9 |
| | Fast Open | 25.5 | 1.25 | 3.7 | 1.136 | 7 |
| `sick-archives` | Before | 31.9, 34.0 | 1.13, 1.20 | 2.5, 5.0 | 1.128, 1.139 | 10, 11 |
| | After | 33.5, 35.7 | 1.18, 1.26 | 2.1, 2.4 | 1.123, 1.127 | 8, 11 |
| | Fast Open | 31.8 | 1.12 | 2.1 | 1.131 | 7 |
| `bad-links` | Before | 91.3, 91.7, 91.7 | 1.12, 1.13, 1.13 | 1.4, 1.5, 1.5 | 1.240, 1.241, 1.242 | 25, 26, 30 |
| | After | 90.4, 90.5, 90.5 | 1.11 each time | 1.3 each time | 1.224, 1.224, 1.226 | 25, 26, 26 |

**Resuming saves bytes, and no time that can be told from noise. The time is Fast Open's.** That needs `net.ipv4.tcp_fastopen = 3` on the archive's host. The Debian package
sets it, and the program never does. Without it a gateway pays for 160 bytes twice, which is why an empty sync does not try. One whole run of `rough-storm` with it, on a busy
machine, gave 54.4 s, 1.39, 8.5 and 1.203, and every promise that was exercised held.

**`rough-storm`'s worst gateway got worse.** In every trace that we read it was a live write, nearly always at an archive with 25 Mbit/s, whose line seems to be full of further copies. Forwarding had probably made partners of
such archives, which the relay used to pass over as too far. Small objects now go only to standbys that are near. The table is from before that. Two runs after it, on a busy
machine, gave 5.9 and 7.9 for the worst gateway, and 1.41 and 1.48 for the p99, so the cure is not proved.

## What each rule buys

[Two small workloads](../experiments/failover-rules/) were played four side by side on 8 cores, with one rule changed at a time. Each figure is a mean of four runs.
*Late* is the mean, over gateways, of the last wait less its floor. Between runs of one kind, it varies by about 0.5 s and the bytes by 0.01.

| `slow.toml` | Late, s | p99 over floor | Link bytes | Fresh p99, s | So |
|---|---|---|---|---|---|
| **The control:** one standby, and Fast Open not allowed | 9.5 | 1.37 | 1.274 | 27 | |
| Small objects are not forwarded | 9.5 | 1.34 | 1.296 | 27 | Forwarding stays |
| Two standbys | 9.1 | 1.36 | 1.266 | 25 | Taken |
| Fast Open allowed | 7.5 | 1.28 | 1.298 | 21 | Taken |
| Even the smallest batch waits to hear where to resume | 9.2 | 1.37 | 1.271 | 28 | The exception is deleted |
| `Progress` every round trip | 9.3 | 1.30 | 1.289 | 21 | Taken after a failure. Always, it cost `bad-links` 0.009 |
| The timeout for silence never backs off | 9.1 | 1.36 | 1.274 | 24 | It begins later. It stays as a guard against overload |
| One handshake at a time, and not two | 10.3 | 1.37 | 1.279 | 26 | Two stay |
| The silent archive is dialled first, and not third | 10.1 | 1.35 | 1.286 | 26 | Third stays |
| Packets behind a hole are no sign of life | 9.4 | 1.32 | 1.284 | 25 | It stays, weakly: a second set saved 0.008 too |
| No batch overtakes one that waits to resume | 9.8 | 1.33 | 1.270 | 28 | Within the noise, in a second set too. It is one condition, and stays |
| TLS records of 8 KiB | 9.3 | 1.33 | 1.268 | 24 | Not taken: within the noise, and dearer in a clean storm |

| `quick.toml` | Fresh p99, s, each run | So |
|---|---|---|
| **The control** | 2.0, 2.1, 2.2, 2.2 | |
| A silent partner gets as long as one that talks | 2.6, 2.8, 3.1, 3.2 | The shorter timeout stays |
| Other archives are not pinged when one is late | 2.3, 2.4, 2.4, 2.7 | The pings stay |
| Two receipts are not sent ahead of a slow third | 1.8, 2.2, 2.7, 3.5 | Within the noise. It stays, so that receipts got through different archives add up |
| Fast Open allowed | 2.3, 2.8, 2.9, 3.4 | Unexplained. Alone on a quiet machine it gave 1.9 against 2.0 |

So few rules went: the early `Lack` and its exception, and the one by which only the same archive could resume a small batch. One message came, `Pull`, and the code
is longer. Not switched off here: the knock, the second try at home for a large object, and the timeouts for an archive that talks. Each has a test of the fault that it is for.

The holder, the fetcher and queries share one record of penalties, in `peers/hedge.rs`. A publisher has its own instance of it. Its penalties last until a restart, and must not make an analyst's
reads avoid an archive.

## Wrong guesses

- **That a failed Fast Open costs only its bytes.** The hello in the SYN lengthens the first round trip, so a gateway took its link for faster than it was, and overran it. The mean fresh wait of `bad-links` went from 11 s to 15,
  until the guess allowed for that.
- **That a resume point can be believed.** An archive that garbles bodies kept refilling the spool from which a gateway was told to resume, and the simulator's gateway never drained. A batch that has left whole, and been resumed
  in vain three times, is now sent from its start. Our first test of *in vain* also counted resumptions that had made progress, which a fault test caught.
- **That the slowest gateways lose their time to failovers.** The p99 does. The worst gateway of `rough-storm` and `field` mostly waits for receipts at an archive with a full line, and that of `dark-third` for processors.

**Not built.** A standby knows within a fraction of a second that the archive which was forwarding to it has stopped. If the gateway had a connection to it, it could say so, and a failover might cost
4 s and not 10. That is a handshake more in every drain, and a second way to fail over. The [warm standby](failover.md#on-packet-links) that lost was never told.

## On separate machines

[testing/drivers/hosts](../testing/drivers/hosts/README.md) played two workloads once each, at an MTU of 1,500. Each of the 30 archives had a 1-core machine, and the gateways and analysts shared four
with 3 cores. Round trips were 30 ms, and the slower archives had their workload's rate and delay. In `rough-storm` three archives were frozen, seven cut off and three lost power, at its times.
Its loss, its gateways' outage, its history and its live load were not played. Gateways went through the shaper's proxy, so Fast Open was not used, and link bytes are TCP payload.
The program had the changes above, but did not yet let [further copies wait for uploads](one-budget.md).

| | p99 wait, s | p99 over floor | Worst gateway | Link bytes | Converged, s | Promises |
|---|---|---|---|---|---|---|
| `rough-storm` | 44.3 | 1.36 | 2.4 | 1.076 | 110 | All four held |
| `home-servers` | 17.3 | 1.05 | 3.6 | 1.083 | 124 | All four held |
