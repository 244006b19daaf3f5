# Real bytes, and what the narrow links allow

Status: current

## The question

The lab's floor counts the bytes as they were saved, at the radio's whole rate. Packing can beat that, and a format's own bytes can keep it out of reach. We wanted to know which goals are open before tuning for them.

**Every figure here is from one run, on a machine with a load of two to five times its cores.** The bytes should repeat, and the times are hints. No run broke a promise.
*Before* is `c534f80c`, and *after* is `d8a2be15`, which packs JPEGs. The real files were 63 pictures from three cameras, and 9 MB of loggers' tables.

## Real pictures and rows

| | p99 over floor | Radio bytes for each byte | Fresh p99, s |
|---|--:|--:|--:|
| `rough-small`, before and after | 1.19, 1.17 | 1.17, 1.17 | 14.8, 17.3 |
| `real-small`, before and after | 0.92, **0.80** | 0.77, **0.60** | 16.8, 11.4 |
| `turnover` at scale 0.4, with 112 gateways and 15 archives, after | 1.26 | 1.15 | 7.8 |
| `short-boots`, before and at `419ae1d7` | 1.25, 1.14 | 1.29, 1.27 | 42.8, 9.9 |

The whole `real-storm`, `rough-storm` and `churn` were not played. In `short-boots`, the slowest gateways spent 11 s of each boot on the check at a start, until `419ae1d7` ended that wait. Its dearest empty sync rose from 6.9 to 12.1 kB, which we did not trace.

Four gateways' backlogs of `real-calm` also went over one radio each, at 300 kbit/s, 500 ms and 1.5% loss, by `compare_bytes.py --folders`. Syncthing had three untrusted devices, and sent to all three.

| IP bytes for each byte; seconds | 0.36 MB | 0.40 MB | 1.4 MB | 1.5 MB |
|---|---|---|---|---|
| blindmesh, after | 0.47; 6.1 | 0.39; 5.8 | 0.63; 25 | 0.74; 31 |
| `rsync -z`, one copy | 0.66; 12.4 | 0.57; 12.4 | 0.82; 39 | 0.93; 46 |
| Syncthing | 3.49; 39 | 3.49; 42 | 3.37; 126 | 3.34; 135 |

blindmesh packs as it saves, before the clock starts. rsync compresses on the clock, which the radio hides.

## Narrow links

These sums are arithmetic, from [the format](../docs/FORMAT.md). They are for the gateways at 32 kbit/s and 2 s, which have 672 objects each.

| | `narrow-rows` | `narrow-gauges` |
|---|--:|--:|
| The payload of an object | 100 B | 1,044 B |
| Its header and commitment, and a tag if it is over 1,024 B | 34 | 42 |
| Its access record, sizes and label | 59 | 60 |
| **For each byte of payload** | 1.93 | 1.10 |
| With the packets' headers, and 2% sent again | **2.04** | 1.16 |
| Sending that takes | 34 s | 203 s |
| A dial, and the last receipts | 4 s | 4 s |
| Two outages, each with a dial and what was in flight | | 46 s |
| **The least wait, over the p99 of the floors** | 38.4 / 24.7 = **1.55** | 253 / 217 = **1.17** |
| Measured, before | 1.67, and 2.29 radio bytes | 1.25 |
| The goal | 1.3, and 1.6 radio bytes | 1.15 |

So all three goals are below what this format allows, and the radios were 87% full in `narrow-rows`. The p99 is nearly the last wait, since the last batch has a tenth of a backlog or more.

| To get there | Why not |
|---|---|
| Derive each object's key from its link, and send no access record | A cover works by hiding that record. Without one, a stolen laptop opens the backlog. |
| One secret for a run of objects, from a tree of hashes, so that a batch has a few access records in all | It keeps covers, and would give 1.70 radio bytes and a wait of 1.31 at best. That still misses, and changes the outbox, the batch, the rewrap and both readers. It was only reasoned. |
| A commitment of 16 bytes | It gives 1.87, for half the strength against a gateway that makes one object open in two ways. |
| Join saved rows into one object | A gateway cannot open what it has saved. Rows that it takes from a watched file are already gathered before they are sealed. |

## A removal in mid-drain

A gateway that hears of a removal hangs up if a batch that the removed machine could open may still be in its socket. On a radio of 1.4 s that costs about 8 s: two round trips to dial, one to check the roster, and what was in flight.
When `turnover` removed its three gateways as stolen, each made a new generation, and the p99 was 1.63 of the floor, before and with a slightly larger fleet. As retirements they make none.

We thought of letting such a batch go when the removal comes over that very connection, since that archive could as well have read first and told later. But an honest archive would then store what the thief can open, after the gateway knew. So the hang-up stays.

## A gateway's processor

A confirmed write still costs it 3.5 ms. In a profile of 339 samples, the engine's ticks were 14%, system calls over 20%, checks of signatures 6%, `status` 6% and commits 5%. No one change would give 1 ms, and we made none.
