# TCP and TLS 1.3, with raw keys

**The problem.** A gateway's radio has a round trip of 600 ms, loses packets, and costs $0.03 a megabyte. It
reconnects at least hourly, usually with little to say. An archive takes hundreds of such connections at once,
and has 5 µs of CPU for each copy of an object. Both ends know each other by an Ed25519 key, and by nothing else.

## The options

Three prototypes, in `experiments/prototypes/transport`, ran over one packet link with that round trip.

| | TCP + rustls | quinn | iroh 1.4 |
|---|---|---|---|
| Connect, 200 B each way, close: IP bytes | **2,092** | 4,872 tuned | 12,243 tuned |
| Round trips to the answer | 3 | **2** | 2.2 |
| Idle bytes a minute | **0** | **0** | 18,800 |
| 10 MB upload, overhead both ways | 5.5% | **5.0%** tuned | 5.2% tuned |
| 2 MB at 1 Mbit/s with 2% loss | **21 s, +9–16% bytes** (BBR); 54–77 s (Cubic) | 38–63 s; BBR 20 s, +49–91% bytes | 61–69 s |
| CPU seconds a GB, loopback | **0.65** | 0.93–1.87 | 2.35 |
| Idle RSS, MiB | **3.6** | 4.2 | 13.5 |

QUIC saves a round trip. But it pads its first packets, so a connection costs more than twice the bytes, and its
BBR bought speed under loss with half as many bytes again. iroh's hole punching would solve a problem that we do
not have: a home server dials out, and syncs both ways on that connection. Its idle traffic alone is 27 MB a
day, against the 40 MB that a gateway exists to send. So: TCP, and one more round trip.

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
