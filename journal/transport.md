# TCP and TLS 1.3, with raw keys and a window of our own

Status: replaced in part by [a cheaper failover](cheaper-failover.md), for TCP Fast Open

**The problem.** A gateway's radio has a round trip of 600 ms, loses packets, and costs $0.03 a megabyte. It
reconnects at least hourly, usually with little to say. An archive takes hundreds of such connections at once,
and has 5 µs of CPU for each copy of an object. Both ends know each other by an Ed25519 key, and by nothing else.

We chose twice: once among prototypes, and again with real gateways on packet links, where the drain had turned
out to be 1.1 to 2.8 times its floor.

## What packet traces showed

- **The first flight overran the queue.** Linux sends ten packets at once, and a link of 9,600 bit/s has room for
  four. At 256 kbit/s those fit, but BBR's start went on until the queue overflowed, 64 kB in. Each loss then held
  up all that followed it, and brought an ACK for every packet.
- **BBR stops every ten seconds** to measure the round trip. That idled the radio for about half a second.
- **Three packets of each handshake were bare ACKs,** sent just ahead of the answer that could have carried them.
- **A gateway began eight dials** in the time that one handshake takes on the worst link. That was for its
  dialling to cure, and not the transport.

## TCP at its best

Only what an unprivileged process can do to its own socket counts. A gateway whose round trip is 250 ms or more ([since, 100](radio-bytes.md))
writes no more than a **window** (`crates/node/src/net/window.rs`): 3 KiB, plus 1.25 times what the link has been
seen to carry in its least round trip. The kernel still recovers losses, which play no part in the window.

- **The first guess is free.** The TLS hellos are 520 bytes longer than TCP's, and both take one round trip, so the
  difference in time gives a rate. A busy archive can only make it too low. So no rate is remembered: the guess
  also serves a first connection, and a link that has changed.
- **The rate** is the best recent sample of `TCP_INFO`, read sixteen times a round trip while the sender waits.
- **BBR is started afresh every 7 s,** by way of Reno, so it never reaches its pause. This leans on how Linux
  happens to work. If that changes, we lose what the row "no restart" below shows, and nothing else.
- **`TCP_QUICKACK` is off** during the handshake, at both ends.

Not used: `SO_MAX_PACING_RATE`, since as far as we know Linux does not pace the first ten packets, which are the
trouble; and Fast Open, which a server may use only if its administrator has changed a sysctl. Neither was measured.

## QUIC

quinn 0.11 behind the same `Link`, in `experiments/links`: one stream, the same raw keys, the same window as its
congestion controller, packets of 1,472 bytes, an ACK every 150 ms, and the shortest connection ids that work.

## The figures

Each cell is **p99 over floor; worst gateway; link bytes**, on packet links, from one run unless it shows more.
"Before" is from earlier the same day. The gateway's protocol changed after it (newest first, fewer dials), so only
the last three columns differ in nothing but the link. `storm` was played **without its history**.

| On 8 quiet cores | Target | Before | TCP, left to BBR | TCP with the window | QUIC |
|---|---|---|---|---|---|
| `storm` | 1.06; 1.2; 1.085 | 1.119; 1.46; 1.095 | 1.129; 1.27; 1.098 | 1.065; 1.21; 1.089 | 1.053; 1.41; 1.081 |
| `rough-storm` | 1.25; 3; 1.15 | 1.56; 21; 1.209 | not run | 1.39; 7.3; 1.195 | 1.61; 5.9; 1.184 |
| `trickle` | 1.1; –; 1.7 | 1.20; 1.35; 1.85 | not run | 1.18; 1.34; 1.80 | 0.99; 1.11; 2.14 |
| An empty sync in `storm`, bytes | 2,500 | 12,220 | 3,362 | 3,206 | 6,266 |
| A gateway's peak in `rough-storm`, MiB | 32 | 26 | not run | 27 | 67 |

| On a busy machine | Before | TCP, left to BBR | TCP with the window | QUIC |
|---|---|---|---|---|
| `bad-links` (target 1.35; 2; 1.22) | 2.62; 4.5; 1.331 | 1.55; 2.0; 1.271 | 1.13; 1.37; 1.219 | 1.26; 1.49; 1.368 |
| The same, with QUIC's timers at 8 and 9 s | | | | 1.10; 1.31; 1.242 |
| `small-storm` | 1.113; 1.11; 1.106 | 1.128; 1.15; 1.107 | 1.054; 1.04; 1.092 | 1.044; 1.03; 1.089 |
| `small-lossy`, with 2% loss | | 1.19; 1.24; 1.131 | 1.17; 1.40; 1.136, then 1.07; 1.45; 1.131 | 1.17; 1.30; 1.116 |
| `readdressed`, in mid-upload | | 1.21; 1.65; 1.167 | 1.23; 1.74; 1.173 | 1.24; 2.39; 1.156 |

Earlier forms of the window gave 1.059; 1.36; 1.088 on `storm`, 1.155; 1.30; 1.79 on `trickle`, and 1.13 twice on
`bad-links`. Its `rough-storm`, and QUIC's `storm` and `bad-links`, are from before the cure for jitter below.
"Before" gave 1.32; 2.2; 1.322 on `bad-links` on the quiet machine, so that workload swings widely without the
window. Under loss the window gains nothing that these runs can show. In two traces the link stayed full to the end.

**We keep TCP.** In a steady upload QUIC is ahead by about 1% of the time and up to 2% of the bytes: it saves a round trip,
and most ACKs. On `trickle` that round trip is 16% of the wait, but it costs 19% more bytes, and bytes are the constraint.
For its first packets are padded to 1,200 bytes, each way, and so are their repeats. An empty sync
costs double, and that is what a gateway does most. A dial that is called off costs TCP 160 bytes and QUIC up to 3,700, so
quick failover, which dials several archives at once, becomes dear. On a link of 9,600 bit/s one such packet takes a
second, and with a dial each second the handshakes drowned each other. Timers slow enough for that link cure it, and would
be paid for at every failover on all the others. Keeping a connection across a new address gained nothing that we could see.

To be fair to QUIC, our dialling was made for TCP and only roughly adapted, and the 67 MiB is probably our endpoint for
each dial, not quinn's fault. More work would narrow the gap, but not the padding, and TCP would have to stay beside it.

## What else lost

| | With it | Without | |
|---|---|---|---|
| No restart of BBR (`small-storm`) | 1.134; 1.15; 1.095 | 1.055; 1.04; 1.092 | The window alone gains no time here: its short queue hides less of the pause. |
| The window from 83 ms up (`storm`) | 1.073; 1.32; 1.084 | 1.065; 1.21; 1.089 | Fewer bytes, no quicker, and cellular links are where delay varies most. |
| The same (`small-cellular`, twice) | 1.11, 1.11; bytes 1.076 | 1.08, 1.12; bytes 1.090 | |
| An archive that reads lazily, to thin its ACKs (`small-storm`) | 1.055; 1.09; 1.088 | 1.055; 1.04; 1.092 | 0.4% is not worth a small fixed buffer and later receipts. |

**A wrong guess: that the least round trip is the round trip.** The lab's links have no jitter, and the first window
passed every workload. In the model in its tests, with delays of up to four more round trips, it used 2% to 53% of the link,
and its rule for giving up seldom fired, since it had never seen better. Now it compares what each spell of five round trips carried
with that spell's best sample and with the best spell, and after three poor ones leaves the connection to the kernel. In the model
that caught every case that starved. It has not been tried on a real modem.

## What is left

Of `storm`'s 8.9% of extra bytes, 3.6 are headers and about 2 are ACKs, which a process can hardly change. An empty sync is
over its target by the probe of the dead connection, its repeats, and one or two spare dials. `rough-storm` misses
its targets with either transport, and so does `trickle`. Only Linux has the window, and only gateways that dial without a proxy.

## The first choice

Three prototypes, in `experiments/prototypes/transport`, ran over one packet link with a round trip of 600 ms.

| | TCP + rustls | quinn | iroh 1.4 |
|---|---|---|---|
| Connect, 200 B each way, close: IP bytes | **2,092** | 4,872 tuned | 12,243 tuned |
| Round trips to the answer | 3 | **2** | 2.2 |
| Idle bytes a minute | **0** | **0** | 18,800 |
| 10 MB upload, overhead both ways | 5.5% | **5.0%** tuned | 5.2% tuned |
| 2 MB at 1 Mbit/s with 2% loss | **21 s, +9–16% bytes** (BBR); 54–77 s (Cubic) | 38–63 s; BBR 20 s, +49–91% bytes | 61–69 s |
| CPU seconds a GB, loopback | **0.65** | 0.93–1.87 | 2.35 |
| Idle RSS, MiB | **3.6** | 4.2 | 13.5 |

iroh's hole punching would solve a problem that we do not have: a home server dials out, and syncs both ways on that
connection. Its idle traffic alone is 27 MB a day, against the 40 MB that a gateway exists to send.

## What mattered in the prototype

- **`TCP_NODELAY`**, since a receipt is small and someone is always waiting for it.
- **The listen backlog.** At 128, 300 connects at once took 1.2 s; at 1,024, 0.07 s.
- **BBR.** Cubic takes a radio's loss for congestion. We ask for BBR on each socket, and go on without it where
  the kernel refuses.
- **No multiplexer.** yamux cost 1.7 times the CPU. Small frames, and an engine that picks the next ones only
  when the socket has room, do its job. `TCP_NOTSENT_LOWAT` keeps that room honest: without it the kernel takes
  seconds of a radio's data, and control messages wait behind it.
- **No resumption**, so that every connection proves its key afresh.

## What the node does differently

The prototype used `tokio-rustls`. The node drives rustls itself (`crates/node/src/net/link.rs`), for two reasons.
The adapter flushes the client's Finished before it returns, so the first frames leave in a second packet; ours
leave in the same one. And reading in large pieces through it needs a buffer for each connection, where ours is
one for each thread.

With no server name, no ALPN, one group and one signature scheme, a handshake is **732 bytes** of TCP payload: 381
from the client and 351 from the server. A test holds it under a kilobyte. Bulk data travels in full records, which
cost under 0.2%.

The key exchange is plain X25519. A hybrid would add 2.3 kB to every connection, to protect bytes that are
already sealed with one. What a future quantum attacker could learn from a recording is what any archive sees
today: sizes, times, producers and the roster.

A server accepts any key that a client can prove, and leaves membership to the engine. A check in the handshake
would be cheaper, but a machine admitted during a partition could then never deliver the record that admits it.
Strangers are bounded instead. A handshake has 30 s, and when 2,048 are open the oldest is dropped: refusing the
newest would let anyone shut out the fleet with idle sockets.
