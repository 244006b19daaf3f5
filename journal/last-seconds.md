# Where the last seconds of a drain go

Status: a record of runs

## The problem

`churn` and `rough-storm` still missed all four of their targets. A fresh write's p99 was about 22 s in both, against 5 and 10.
We played five workloads at `015043e9` with `--trace`, and read the logs of the worst gateways. For three, we also had the lab's switch log each packet of a radio.
Every figure here is from single runs, on a machine whose load was one to two times its cores.

## The check at a start sets a bound

A first page waits four seconds and six round trips for each dark witness. That was 6.05 s of `churn`'s mean wait of 10.4, and 5.6 s of `national-small`'s 8.3.
We looked again for a way round it, on the condition that revocation is weaker in no history.

| Option | What it would gain | Why not |
|---|---|---|
| Live archives sign that they cannot reach the witness either. | The whole wait | A witness may be slow, alone with a removal, and reachable only from this gateway. To every archive that looks like a frozen one. |
| Dial every senior address as soon as the link is up. | Two round trips | A frozen archive's host answers a SYN, so each needs a handshake. By arithmetic that is some 30 kB a start, among 36 archives. |
| An idle gateway's dials in vain count for its first write too. | 12 to 24 s, for two of `rough-storm`'s four worst fresh writes | The witness may wake in between. |
| Dials that had their whole time count, though the session ended just before they did. | 4 and 7 s, in the two such logs of `churn` that we read | The same, and the link may have been down. |

We built none. So at a round trip of 1.1 s, a first write takes three round trips to be welcomed, a moment to hear who is dark, the wait, and one round trip for its receipts.
That is 15.3 s by arithmetic, and about 16.5 s with the delays that the logs show. It bounds `churn`'s fresh p99.
A gateway whose last write falls at its start is then at about 3.4 times its floor. `put --wait` beside a frozen witness stays at four seconds.

## Four small cures

| Seen | Cost | Cure |
|---|---|---|
| A dial that lost a packet showed a round trip of 3.1 s, where it was 1.4. The wait for a word, and the pauses between dials, went by that for the whole session. | 2.4 s to miss a word, and twice the pauses | The first welcome is a second sample. The witnesses' time does not use it, since an archive can send a welcome early. |
| A gateway that had been idle since its start named its witnesses only behind its first write's bodies, or after a knock's answer. | 0.5 to 2 s | The visit goes ahead of the bodies. Each witness still gets its whole time, from its own dial. |
| An archive forwarded only the parcel that was in its lane, and only after half a second. One froze with 78 kB of whole parcels parked, of which its standby had 33. | The rest crossed the radio twice | Once parking is granted, every parcel is forwarded to its end. |
| A cut batch set out again at the welcome. What the new archive fetches from the others comes a moment later. | Up to a batch again | It waits for the other archives' answers, unless the archive has its start already, or the check is late. |

We did not measure them singly. The last row of each workload has all four, **and the window below, which we then took out.**

| | | p99 over floor | Worst gateway | Link bytes | Fresh p99, s |
|---|---|---|---|---|---|
| `churn` | Before | 1.167, 1.252 | 3.9, 7.4 | 1.165, 1.178 | 21.9, 26.0 |
| | After | 1.167 | 3.9 | 1.168 | 21.1 |
| `rough-storm`, with a tenth of its history | Before | 1.337 | 6.7 | 1.177 | 24.1 |
| | After | 1.325 | 6.0 | 1.177 | 19.2 |
| `field` | Before | 1.335 | 3.9 | 1.149 | 6.2 |
| | After | 1.292 | 3.8 | 1.149 | 5.7 |
| `bad-links` | Before | 1.143, 1.111 | 1.37, 1.33 | 1.265 in the second | 35.6, 36.3 |
| | After | 1.143 | 1.26 | 1.252 | 31.4 |

None of that stands clear of the noise: the whole `rough-storm` gave 1.246, 7.6, 1.171 and 21.8 s before.
But `field`'s worst gateway is no worse than [`090a275`'s 4.5](head-start.md#the-other-workloads), and `bad-links`' fresh p99 lies between that commit's two runs.

So the four are kept as [a patch](../experiments/small-cures/README.md), and are not in the product. They pass the engine's tests and 1,000 simulated histories, but one touches the check at a start, and nobody else has attacked them.

## A window that lost

In `rough-storm`, the radios' queues dropped 3,155 packets of uploads, of about 155,000. The window goes by the best half round trip, which on a slow radio is a few packets, acknowledged in pairs.
So it overestimates, and the queue stays full. We guessed that this was the largest cause left, since a full queue doubles the time to mend a loss.

[The patch](../experiments/laps/README.md) times each write until as much has arrived. If that shows a queue, it takes the rate from there.
About two thirds of those drops went, and the p99 wait stayed where it was: 45.6 s, against 46.0. A dropped packet has not used the link, so the link had been full all along.

And a round trip that varies looks like a queue. This is the share of a link that the model in the window's tests used, at a round trip of 600 ms, once we had also bounded the correction.

| Further delay of up to | 150 ms | 300 ms | 600 ms |
|---|---|---|---|
| 32 kB/s: as it is; with the patch | 0.99; 1.00 | 0.94; 0.55 | 0.64; 0.27 |
| 250 kB/s: the same | 0.98; 0.86 | 0.69; 0.44 | 0.38; 0.04 |

At 600 ms the window as it is hands the connection to the kernel, and the patched one did not. The lab's links have no such delay, and real modems do. So we took it out.

## Where `churn`'s bytes go

| | Share of the payload |
|---|--:|
| Pages, capsules, TLS, and bodies that went twice | 5.8% |
| Headers of those packets and of the payload's | 4.0% |
| Bare acknowledgements, both ways | 3.1% |
| Answers, receipts and progress, with their headers | 2.1% |
| Standbys, witnesses, and dials that lost | 1.8% |
| Lost packets that were sent again | 0.7% |

That leaves out packets to a host that is cut off. To reach 1.13, a quarter of all this would have to go, and the headers and acknowledgements are the kernel's.

## What is left

- **A frozen home's host answers a failover's dial,** and counts as one of the two handshakes that call off the rest. With a lost hello beside it, one failover took 15 s.
- **Two large files share the link,** when the newest has jumped ahead. Each then ends long after its floor. In the logs that we read, those were the objects furthest behind in `field`.
- **A gateway that is sent on from a thin line** loses about 1.5 s, and its first 30 kB.
- **The worst gateway on a fast link** misses a word after 0.6 s and dials for 0.45 s. Its receipts then took 0.2 to 2 s, against a floor of 0.6.
