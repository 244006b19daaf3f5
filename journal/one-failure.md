# One failed archive, and twenty readers

Status: current

## The problem

A confirmed write takes a fifth of a second. When one archive of seven failed, some took ten, and a few were refused. Beside twenty laptops' large reads, the usual one took 1.7 s.
The aims were two seconds at the p99, and half a second beside the reads.

`testing/drivers/one_failure.py` shows both on packet links. Eight gateways at 40 ms make 16 waiting writes a second, and four of them also log five rows a second. The logs showed three causes.

| Cause | What it cost |
|---|---|
| The gateway's archive talks, and can deliver nothing. A word ends a hedge against silence, so only the timeout for receipts was left. | 7 to 11 s |
| A holder fails between its receipt and its pledge. A logger has up to 8 s of such rows, and each later wait names them. The attempt sat out five seconds for that pledge, and held up all others. | 4 to 5 s |
| Twenty connections fill the modem's queue of 200 ms, and a write crosses such queues about six times. | 1.5 to 4 s |

## A late write tries another archive

| Option | |
|---|---|
| The archive sends no `Progress` while it hears no partner | It adds no state. But after a nudge a gateway dials its home first, and one that half works wins that race. Argued only. |
| The archive says that it is stuck | It knows after half a second. But it cannot know of a batch that a path has dropped, and a liar would not say. Argued only. |
| **The gateway hedges when a delivery is late** | It covers any way of not delivering. |

A delivery is late after four times the usual wait, and at least 1.05 s. That applies only while at most 32 kB are in flight, and not if the archive has told of a queue. So a backlog stays where it is, and a slow radio's old timeouts come first.
The gateway stays unless a rival answers before the receipts do. After a move the next archive gets four times as long, so a mesh that is slow all over costs one or two handshakes.

**A wrong guess: 0.7 s.** Two tests failed. An archive gets past its own stalled disk in a second, and the gateway left just before that, which was slower than staying. The archive now gives a disk 0.75 s for a live write, and the gateway waits longer than that.

## An awaited batch gets a third live copy

| Option | |
|---|---|
| Call an archive dark sooner, so that repair makes the copy | With shares that starts the repair of terabytes for a pause of a second. |
| Announce every row at once | It costs what [the gap](announcements.md) saves, and still leaves a window. |
| Let two pledges do | One liar and one lost disk could then stop a station's reads. |
| **Relay the batch again** | The relay already finds three archives that sign now, passes over the silent, and sends the batch to a stand-in. It needs no new message. |

So when nothing is about to announce what a publisher waits for, its archive relays the unannounced small batches again, 64 at a time. An attempt that depends on a silent archive gives way to what those relays bring.
We go by silence and not by lateness, since on a starved machine every pledge is late, and more relays would make that worse.

## Readers share one round trip of the line

| Option | |
|---|---|
| A turn in the uplink's queue for each large query | An earlier prototype did that, and took a write from 2.7 s to 0.37. But an answer that waits for the disk leaves outside its turn. And on a thin line, whole answers in turn keep a laptop silent for longer than it waits. |
| Pacing by the kernel | It needs the true rate, and never finds out that the line carries more. Argued only. |
| **A window for each laptop** | Together they have in flight what the line carries in a round trip and 25 ms. An answer may stop inside a frame. A lone laptop is not held back. |

Archives do not ping laptops, so the round trip is the kernel's. With none, as off Linux, nothing is held back.

## What they gain

Builds without LTO took turns, three times each, on a quiet AMD EPYC with 32 cores. The fourteen meshes with a failure ran side by side. Each has about 195 writes during its trouble, so its p99 is the third longest. Times are in seconds.

| p99 of `put --wait` | `412e7ab7`, 7 archives | `38b2de6e` | `412e7ab7`, 4 copies among 9 | `38b2de6e` |
|---|---|---|---|---|
| Killed | 8.2, 8.2, 8.1 | 0.24, 0.25, 0.25 | 8.0, 7.2, 7.8 | 0.25, 0.24, 0.25 |
| Frozen | 9.2, 9.5, 7.2 | 1.2, 0.9, 1.3 | 1.2, 8.0, 9.5 | 1.3, 1.7, 1.3 |
| Silent | 6.5, 9.1, 7.7 | 1.6, 1.1, 0.7 | 9.4, 1.5, 8.9 | 1.5, 1.4, 0.9 |
| It receives nothing | 8.9, 10.1, 7.8 | 1.1, 0.8, 1.2 | 8.5, 8.4, 9.9 | 1.5, 0.9, 0.7 |
| It reaches only clients | 7.9, 7.8, 8.1 | 1.96, 1.7, 1.6 | 8.0, 12.5, 14.9 | 1.6, 1.6, 0.7 |
| It loses large packets | 12.7, 12.8, 12.5 | 1.6, 1.7, 1.7 | 11.4, 13.1, 12.5 | 1.8, 1.8, 1.7 |
| It flaps every 2 s | 7.4, 9.1, 8.2 | 1.1, 1.6, 1.4 | 8.6, 8.8, 9.0 | 1.0, 1.0, 1.0 |
| The longest of all | 13.0 | 2.7 | 15.6 | 2.3 |
| Writes that failed | 2 | 0 | 0 | 0 |

| Twenty laptops each read 40 MB | `412e7ab7` | `38b2de6e` |
|---|---|---|
| A write's median | 1.66, 1.65, 1.65 | 0.31, 0.29, 0.31 |
| Its p99 | 4.1, 3.3, 3.9 | 0.48, 0.46, **0.51** |
| The last read, whose floor is 13.3 | 14.8, 14.9, 14.8 | 14.6, 14.6, 14.5 |

Not all of the first table's gain is from these changes. The commit just before them had already cured a wait of 8 s. This is its p99, from one run on a machine with a load of 80, and the cause that its logs showed.

| | 7 archives | With shares | Cured by |
|---|--:|--:|---|
| Killed | 1.4 | 1.0 | |
| Frozen; silent; flapping | 4.7; 1.8; 2.4 | 4.4; 3.6; 4.5 | The relay |
| It reaches only clients; it loses large packets | 8.5; 10.8 | 6.9; 14.0 | The hedge |

The hedge and the relay were not timed apart. The window acts alone in the second table.

## What is left

What remains is 1.05 s to doubt the archive, three round trips to move, and up to 0.6 s to replace it as a holder. At a round trip of half a second, no failover can be done in two.
We did not play two failures at once, or a gateway with hundreds of writes a second.
