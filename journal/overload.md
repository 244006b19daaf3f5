# Overload: say how long the queue is

Status: replaced in part by [one budget](one-budget.md) and [all the uplinks](all-the-uplinks.md), for what a gateway does about a queue

**The problem.** Three archives kept 3,000 gateways at the floor. With 6,000 they got half as much done, and the
radios carried 1.64 times the payload. A mesh that is asked for too much should get slower, and no dearer.

We guessed that gateways were leaving over late receipts. To find out, a gateway now logs why it leaves, and we
starved three archives on one machine: they shared one core with a busy loop, at `nice -n 12`, under 1,800
gateways. **The guess was mostly wrong.** Of 17,394 departures, 4,057 were for receipts, and 13,074 because the
archive had not shown the roster of three in time. Its challenges were queued behind its relays. Each departure
cost a handshake, three more signatures, and the bytes that were in flight, so it lengthened the queue that caused
it. The archive also forgot a challenge after 10 s, so waiting longer would not have helped.

## The options

A gateway cannot tell an archive that is busy from one that is broken. The archive can.

| One run each | `overload.toml`: p99 wait | Link bytes | `cut-off.toml`: p99 over floor | Worst gateway |
|---|---|---|---|---|
| Deadlines of 6 s | 143.7 s | 2.74 | 1.38 | 2.6 |
| [A minute more, always](../experiments/fixed-patience/README.md) | 77.7 s | 1.029 | 4.51 | 11.9 |
| **The archive says how long its queue is** | 76.6 s | 1.029 | 1.09 | 2.8 |

In `overload.toml` the archives' own lines need about 74 s, so neither of the last two can be much improved on. In
`cut-off.toml` two archives talk, but cannot reach the others. Such an archive claims no queue, nor does one that is
falling behind the rest. The message is sent only beyond 32 entries, and again when the queue has doubled, so a
healthy storm never pays for it.

We also considered having the archive stop reading from gateways. That shortens its queue and not the wait, and
moves the bytes from a disk to socket buffers, so it was not built for this. [Memory](attack.md) later needed it.

| Starved of CPU, one run each | p99 wait | Link bytes | Departures | Archive CPU a copy |
|---|---|---|---|---|
| 900 gateways, `nice -n 11`: before | 174 s | 1.56 | 6,196 | 916 µs |
| After | 61 s | 1.027 | 0 | 336 µs |
| 1,800 gateways, `nice -n 12`: before | 493 s | 1.73 | 17,394 | 1,099 µs |
| After | 218 s | 1.097 | 1,331 | 474 µs |

With a core to themselves the archives needed 321 µs. In the last row each has about a twentieth of a core, and
is silent for seconds on end, which no queue excuses. [GROWTH.md](../docs/GROWTH.md) has separate machines.

## What the excuse made worse

- **A stalled disk** makes a queue too, and would have kept its gateways waiting. An archive now gives its own
  fsync no more patience than a partner's, and asks a third partner. That is quicker than leaving ever was.
- **A liar** could claim a long queue, and deliver each batch just in time, for ever. A reviewer saw that the
  limit of two minutes was for each batch. It is now for all of them together, and doubles each time that a
  gateway leaves over it, in case the queue was real.

We had also expected partners to fetch much of what was queued for them. It was 2% of small batches, and we left
it; for [large ones](long-uploads.md) it mattered.
