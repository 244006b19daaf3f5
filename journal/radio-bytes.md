# Radio bytes: count packets, and not messages

Status: current

**The problem.** An empty sync cost 2,881 B against a target of 2,500, and the storm 1.089 of its payload against 1.085. We expected
to have to shorten messages, or to ask fewer witnesses. Packet traces of gateways in the lab showed that neither was needed.

## Every byte of an empty sync

The link has been down, so the old connection is dead, and the gateway does not know it. There are 30 archives, and this sync has six
answers. Each figure includes 52 B of headers a packet.

| | Before | After | |
|---|--:|--:|---|
| The question to the old connection, which TCP sends three times | 630 | 246 | It was the whole `Visit`, and is now a `Knock`. |
| Its reset | 52 | 52 | |
| SYN, and its answer | 120 | 120 | |
| TLS: the gateway's hello, and the archive's flight | 643 | 643 | 188 and 351 B. |
| The gateway's end of the handshake, `Hello` and `Visit` | 481 | 481 | 193, 78 and 136 B, and 22 for a TLS record. |
| `Hello` and `Welcome`, and their ACK | 251 | 251 | 78 and 47 B, and a record. |
| `Answers`, and their ACKs | 704 | 568 | 72 B an answer. They came in two lots, 12 ms apart. |
| | **2,881** | **2,361** | |

**The knock has a price.** If the connection is alive, a sync now takes a round trip and 218 B more. We take it that a connection has
usually died after a link's outage, or after an hour behind a carrier's NAT. A `put --wait` gains either way, since its first visit
served only as a probe.

**The answers** wait for each other for half a second if the gateway reports no backlog, and for 20 ms if it does. The same archives sign
the same things, so the [witnesses' bound](witnesses.md) is as it was.

## An upload

| Found in the traces | Cure | Small storm |
|---|---|--:|
| Each 16 kB handed to the socket ended in a packet of 430 B: one packet in eight was short | The end of a lot waits for the next lot, if the engine has one at once | 43 short packets in 467 kB, then 19 |
| Each receipt was acknowledged in a packet of its own, a moment before data left | ACKs are delayed while a radio is sending | 69 such packets, then 44 |
| At 120 ms and 4 Mbit/s, BBR's start overran the queue by 190 kB, and then every packet got a longer ACK | The [window](transport.md) applies from a round trip of 100 ms, and not 250 | 1,236 ACKs, then 890 |

On packet links and eight cores, `storm` and `storm-sensor` with a quarter of their history, since all of it did not fit the disk. The two windows
were played in turn on each machine. Each cell has every run.

| | | Before | Window from 250 ms | From 100 ms |
|---|---|---|---|---|
| `storm` | Link bytes | 1.089 | 1.087, 1.087, 1.088 | **1.083, 1.084, 1.086** |
| | p99 wait, s; over floor | | 29.9, 30.1, 30.1; 1.07 | 29.8, 29.8, 29.9; 1.06 |
| | Empty sync | 2,888 | 2,361 each time | 2,361 each time |
| `rough-storm` | p99 wait, s | | 52.9, 52.2, 54.1, 51.0 | 55.5, 50.4, 54.7, 50.9 |
| | Over floor | | 1.36, 1.34, 1.34, 1.30 | 1.50, 1.37, 1.39, 1.35 |
| | Link bytes | | 1.201, 1.196, 1.200, 1.188 | 1.199, 1.188, 1.195, 1.187 |
| `field` | p99 wait, s | | 29.8, 30.5, 32.4, 42.3 | 30.3, 31.1, 31.8, 32.5 |
| | Worst gateway | | 4.4, 4.4, 5.7, 7.4 | 4.4, 4.6, 4.9, 15.5 |
| `trickle` | Link bytes | 1.809 | 1.798, 1.802, 1.810 | 1.800 |
| | p99 wait, s; over floor | 3.8; 1.30 | 3.8, 4.2, 4.5; 1.28 to 1.55 | 4.0; 1.38 |
| `storm-sensor` | Link bytes; empty sync | 0.174 | 0.174; 2,539 | 0.173; 2,643 |
| `readings` | Link bytes | 1.776 | 1.767 | |
| `bad-links` | Link bytes; over floor | 1.22; 1.13 | | 1.221; 1.12 |

For `trickle`, `storm-sensor` and `readings`, the middle column lacks the delayed ACKs too. We first took the wider window for a loss on `rough-storm`, from one pair
of runs. Over four pairs the waits are alike, though its floor is lower each time, and so its ratio higher. We kept it for the bytes.
The lab gives the dearest of all empty syncs. Under loss that is 5 to 8 kB, and we have not traced those.

## What did not work, or was not tried

- **Sending the capsule before the roster is confirmed, with the largest first window,** gained nothing on `trickle`: 1.35, and 1.28 without,
  on one machine. Runs of one build differ by more than that.
- **`trickle`'s wait is not the radio's.** In a run with 420 gateways, all batches had left 2.12 s after their nudge, which is three
  round trips and the answers. Receipts took from 0.8 to 1.7 s more, in 30 archives that share eight cores and a disk. And the
  lab took 0.37 s to nudge them all. With eight gateways the ratio is 1.01.
- **`trickle`'s bytes** are about 8 kB a gateway beyond 10 of payload. By arithmetic: the capsule 2.7, the dial and visit 2.1, batches and
  receipts 1.6, headers and ACKs of the payload 0.9, and the objects' own 0.5. Leaving out of a batch what its archive knows would save at most 0.2.
- **Linux acknowledges each of a connection's first 16 packets,** where later it does every second one. We know no socket option that
  stops that when packets are more than 40 ms apart.
