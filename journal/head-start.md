# A head start, and what else a dial and a failover lost

Status: replaced in part by [a start without the wait](start-without-the-wait.md), for a gateway's wait for a dark witness

## The problem

`rough-storm.toml` was at 1.42 times its floor. [The trace of activities](watching-standby.md) charged most of the excess to "Sending", which explains nothing.
So we also logged the kernel's view of each connection three times a round trip: what was written, what had arrived, and the window's rate.
We then read the logs of the slowest gateways, which have 120 kbit/s, a round trip of 1.4 s and 2.5% loss.

| Seen | Cost | Cure |
|---|---|---|
| The radio is idle while the TLS hello is answered. | A round trip for each dial | A head start, below. |
| A connection guesses its rate from its handshake. In a failover that handshake waits behind the upload, and guessed 325 B/s for a link of 15,000. | Up to 10 s | Connections share the best rate of the last half minute. |
| While the kernel mends a loss it counts arrivals in bunches. A fifth of the gateways took their link for 20 to 29 kB/s, overran its queue, and then left the connection to the kernel. | One sent 40 more packets again, and lost 10 s | Once the rate has stopped rising, a sample spans two round trips, and not half of one. |
| After two failures a gateway lands on an archive that was no standby. | The whole batch again | It names its cut parcels, and the archive asks all others for them. |
| A cut loses the whole TLS record that was arriving, and one of 16 kB takes a second. | 0.5 s | A record is half a second's worth, but at least 8 kB. |
| A live write was only asked about at the next archive, which then asked all the others. | 0.3 to 1.5 s | It goes again at once, unless its archive had admitted to some of it. |
| When the welcome was lost, the link stood idle after 12 kB. | 3 s | That limit ends once the check is late. |
| A standby's dial ended just after a missed word, and counted as a rival that had won. | A needless failover | It stays a standby. |

The last page says that starting at the old connection's rate had lost by half a second. That was a mean over failovers to a standby whose handshake had been made on an idle link. The gain is in the few that are made on a full one.

## The head start

A gateway follows its hello with up to nine packets of bodies, under a random key. It reveals the key inside TLS, and only if its session does begin on that connection.

| Option | |
|---|---|
| TLS's early data | It needs a ticket from each archive, and a gateway that fails over has none. It can be replayed. |
| TCP Fast Open alone | We have it, but the archive's host must allow it. Where it does, the handshake is over with the SYN's answer, and no head start is made. |
| Carry the old TLS stream on over a new TCP connection | It would save the check of the roster too, but only at the same archive. Both ends would have to keep all that is unacknowledged. Not built. |
| Tell the engine that the connection is open once the host answers | It needs the least code. But a frozen archive's host answers, and so does a captive portal. Not built. |
| **A session with no connection, whose frames the driver seals** | |

**The rate.** We had left this unbuilt because nothing is acknowledged in that round trip, and ten blind packets [ruin the slowest links](transport.md). But the dial's SYN has the hello in it, and so is 188 bytes longer than a bare one.
A gateway that knows no rate sends a bare SYN just ahead, and takes the difference of the kernel's two round trips. That gave 1,198 B/s on a link of 1,200, 6,045 on one of 6,000, and 13,052 to 16,533 on one of 15,000.
On fast links it is noise, and the nine packets are the bound. A real modem sends in bursts, so it may well guess too high. We have not tried one.

## What each part gains

[`rough-radios.toml`](../experiments/head-start/README.md) has 120 such gateways. More than half lose their link for 8 s, and six of fifteen archives fail. *Late* is the mean wait less the mean floor.
Each row is one run, on a machine whose load was three times its cores. Rows of one group ran side by side. Between 41 and 63 gateways met a failed archive, by chance, and that alone moves *late* by about 0.4 s.

| | Late, s | p99 over floor | Link bytes | Gateways that met a failure |
|---|---|---|---|---|
| Before | 6.35 | 1.272 | 1.268 | 51 |
| *First group:* the four cures of the next row switched off | 6.76 | 1.249 | 1.280 | 63 |
| The shared rate, cut parcels, live writes at once, and the late check | 6.24 | 1.231 | 1.262 | 41 |
| And a window of 1.08 round trips, not 1.25 | 6.33 | 1.222 | 1.260 | 43 |
| Or records of 4 kB | 5.87 | 1.208 | 1.253 | 47 |
| *Second group:* **everything** | 5.89 | 1.160 | 1.270 | 55 |
| With records of 4 kB, not 8 | 6.17 | 1.221 | 1.279 | 57 |
| With no head start | 6.48 | 1.198 | 1.269 | 57 |

So only the head start stands clear of the noise, at 0.6 s of the mean. The four small cures were not measured singly. Each removes a loss that a few gateways' logs showed, and the p99 is a few gateways.

## The other workloads

[`churn` and `rough-storm`](earlier-runs.md#storms-with-failures) were played on a quiet machine. These are one run each, side by side with `090a275`, on a machine whose load was five times its cores. The later build has other changes too.

| `090a275`, and after | p99 over floor | Worst gateway | Link bytes | Fresh p99, s | Converged, s |
|---|---|---|---|---|---|
| `sick-archives` | 1.22, 1.10 | 3.8, 2.0 | 1.139, 1.126 | 24.9, 13.6 | 247, 263 |
| `field` | 1.47, 1.40 | 4.5, **6.0** | 1.144, 1.147 | 8.0, 8.9 | 59, 66 |
| `bad-links` | 1.12, 1.14 | 1.44, 1.25 | 1.249, 1.263 | 26.9, **43.5** | 104, 99 |

Another run of `090a275` gave `bad-links` 1.20, 1.49, 1.277 and 37.5 s, and an earlier one with the head start 1.14, 1.37, 1.264 and 25.2 s. Its fresh p99 is one gateway, whose newest object just misses or just beats the outage.
So these runs do not show that `field` and `bad-links` are no worse. `storm`, alone and with a short history, gave 1.031, 1.27 and 1.089.

## The wait for a dark witness

After a start, a page waits four seconds and six round trips for each senior archive that has not answered. [Two accidents](bodies-before-the-check.md#what-stays-and-why) stretched that from 11 s to as much as 27 in `churn`, and we have now removed both.

- A lost packet doubled the round trip that the dial showed. The gateway now also times its challenge, until another archive's signature on it arrives, and takes the lesser. No liar can make that shorter than a true round trip. A welcome would not do, since it can be sent unasked.
- Any witness that woke started the others' time again, in case its handshake had filled the radio. Now only the fourth and later ones do.

Every witness still gets the whole stated time, from its own dial. But the accidents did help in one history: the only archive with a removal answers later than that, and by chance a packet was lost or another witness woke.
That gateway now publishes first, as one without such luck always did.

The archive also names each dark witness as soon as it knows of it, where it used to wait until all that were missing were late.

## What the floor leaves out

The floor is four round trips, the payload at the link's whole rate, and the outages. These sums are arithmetic, for the gateways that set each figure.

| `rough-storm`'s p99, with a floor of 35.5 s | s |
|---|---|
| 22 s of payload take 9% more, in headers, pages and lost packets | 2.0 |
| The outage loses half a round trip in flight, and needs a dial of one more | 2.1 |
| A lost packet holds up those behind it, at the cut and at the end | about 1.4 |
| Two in five meet a failed archive, which costs at least a round trip and 0.6 s to hear of | 0.8 |
| The floor's four round trips, where a head start needs two | -2.9 |
| **In all** | 3.4, or 1.10 |

That is the mean of those gateways, and the p99 picks the unlucky among them. One failed archive and one packet that is lost twice make it 1.19.

- **Link bytes.** With no failure at all, 2.5% loss costs [1.15](watching-standby.md#what-lost-or-was-not-built), and a clean link 1.09.
- **A fresh write** to a dead archive takes a round trip and 0.9 s to miss a word, two to dial, one to check the roster, and one for its receipts. That is 8.7 s at 1.4 s, and each lost packet of the ten or so adds 3 s.
- **The worst gateway** is such a write at a round trip of 140 ms. It takes 1.5 to 1.7 s against a floor of 0.58, so 2.6 to 2.9 times.
- **`churn`'s fresh p99** is a first write after a start, beside dark witnesses. At 1.1 s that is four round trips, and then the stated wait of 10.8 s: 15.3 s. No design that keeps that wait gets to 5.
- **`put --wait` with no node running** is a start too. So beside a frozen archive it cannot take less than four seconds, unless [a removal on a slow archive](start-check.md#two-prices) may be missed.

## Not built

- *Keeping the standby after the backlog has gone,* so that an idle gateway hears of its archive's death before its next write. Of gateways that lose their archive in `rough-storm`, about a third lose the standby too, so the worst would stay.
- *A small packet after the last of a burst,* so that TCP notices a lost tail sooner. It would gain about 2 s for one tail in twenty, and cost every one 250 B.
