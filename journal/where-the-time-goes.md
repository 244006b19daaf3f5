# Where the drain's time goes

Status: current

This is the table to read before choosing what to speed up. Add a new one above it after each large change.

## At `9a3eb5b2`, whose drain is that of `412e7ab7`

```sh
cargo build --release --workspace
target/release/blindmesh-lab run testing/workloads/rough-storm.toml --links packet --trace --quiet-spell 0s --report r.json
testing/drivers/where_time_goes.py r.json
```

The machine was a virtual one with 32 AMD EPYC cores, and ran nothing else. `rough-storm` was played three times, and each other workload once.
No run broke a promise. `--trace` makes every node keep a debug log. That costs little: `rough-storm`'s p99 was 43.4 to 46.4 s in earlier runs without it.

**The size.** `rough-storm` and `flood` have the first user's whole fleet: 420 gateways, 30 archives and 8 laptops. `flood` also has its two million objects, with small bodies and no
radio. `national-small` has all 120 archives of the target, but only 500 of its 10,000 gateways. We did not borrow machines for all 10,000. The last such run
([GROWTH.md](../docs/GROWTH.md#the-national-storm)) lost its time to the same check at a start as the small form does here, so it has no new question to answer until that check is mended.

**The limit** is the lab's floor: four round trips, plus the gateway's bytes over its radio's rate, plus the time for which that radio was down. It counts no headers and no lost packets.
`flood` has no radios, so its floor is the time to write three copies to the disk, but at least 1.5 s. That least value applied here, so its true limit is lower still.

Times are in seconds. A gateway's count from its own first connection. Three figures with slashes are **half the gateways / 90% / the last**.

| | `rough-storm`, three runs | `churn` | `national-small` | `flood` |
|---|---|---|---|---|
| Gateways with a backlog, and archives | 300, 30 | 500, 36 | 300, 120 | 300, 30 |
| **The last gateway drained** | 95.9, 92.2, 89.7 | 38.3 | 45.3 | 6.8 |
| **Its limit** | 78.6 | 35.0 | 42.5 | 1.5 |
| The p99 object, and its limit | 45.6, 44.4, 44.5 over 35.3 | 27.5 over 23.5 | 17.2 over 15.0 | 6.3 over 1.5 |
| Radio bytes for each byte | 1.178, 1.175, 1.172 | 1.189 | 1.225 | 1.473 |
| Connected | 1.2 / 3.1 / 4.0 | 1.0 / 2.8 / 6.0 | 1.1 / 1.2 / 2.8 | 0.3 / 0.4 / 0.6 |
| Roster checked | 2.1 / 5.0 to 6.0 / 10.6 to 45.6 | 9.1 / 15.8 / 24.2 | 9.1 / 9.7 / 11.5 | 0.7 / 0.9 / 1.0 |
| First receipt | 3.5 / 9.1 to 9.7 / 25.5 to 49.3 | 10.4 / 18.2 / 28.3 | 10.3 / 11.9 / 13.3 | 1.7 / 1.9 / 2.0 |
| Drained | 25.9 / 47.8 to 49.3 / 89.7 to 95.9 | 15.5 / 23.7 / 38.3 | 11.0 / 16.6 / 45.3 | 2.8 / 3.7 / 6.8 |
| The limit of that | 21.8 / 40.9 / 78.6 | 11.3 / 19.6 / 35.0 | 9.3 / 14.8 / 42.5 | 1.5 |
| **The long tail,** from 90% to the last | 48, 44, 40 | 15 | 29 | 3.1 |
| The tail that the limit has too | 38 | 15 | 28 | 0 |
| A fresh reading: typical, slowest 1% | 2.6, and 21.0, 14.7, 18.1 | 1.4, 21.5 | 5.7, 12.7 | 1.8, 2.7 |
| A read: typical | 0.23, 0.44, 0.20 | 0.56 | 0.27 | |
| A read: slowest 1% | 4.4, 8.0, 8.7 | 10.1 | 7.2 | |
| A save, in ms: typical, slowest 1% | 11, and 23, 33, 25 | 13, 90 | 12, 67 | |

### Until 90% had drained

The lab looks at every process five times a second. *Computing* is a share of one core. *Disk* is the share of looks in which some thread was in the kernel's uninterruptible sleep.
*Up* and *down* are whole packets over the line's rate. These overlap, and the rest of the time is waiting. Each cell has the mean machine, and the busiest in brackets.
`rough-storm` has its first run. The means of the other two are within about two points of it.

| Per cent of the time | `rough-storm` | `churn` | `national-small` | `flood` |
|---|--:|--:|--:|--:|
| Gateways: computing | 0.5 (2) | 0.6 (3) | 0.7 (2) | 3 (6) |
| Disk | 0.1 (6) | 0.3 (3) | 0.4 (5) | 56 (100) |
| **Up** | **76** (98) | **70** (97) | **74** (96) | |
| Archives: computing | 18 (30) | 25 (34) | 9 (18) | 40 (47) |
| Disk | 2 (11) | 5 (15) | 4 (14) | **82** (100) |
| Up | 19 (53) | 38 (59) | 2 (11) | |
| Down | 24 (73) | 13 (29) | 1 (2) | |
| Laptops: computing | 12 (13) | 21 (28) | 8 (14) | 6 (7) |

This is what the mean gateway says that it was doing in that time, in seconds. It sends bodies during both checks, so those are not all idle. A link that is down counts as silence, failover or dialling.

| | `rough-storm` | `churn` | `national-small` | `flood` |
|---|--:|--:|--:|--:|
| All, and the limit | 27.2, 23.6 | 15.2, 12.0 | 11.5, 9.5 | 2.8, 1.5 |
| Sending | 15.4 | 2.6 | 1.7 | 0.1 |
| Waiting for the check after a start | 0.5 | **8.1** | **6.7** | 0.2 |
| Waiting for receipts, with all sent | 3.1 | 1.6 | 1.1 | **2.1** |
| Dialling | 2.5 | 1.5 | 1.0 | 0.3 |
| Waiting for the roster of three archives | 2.0 | 1.0 | 0.9 | 0.2 |
| An archive or the link was silent, or it turned to another | 3.7 | 0.3 | 0.1 | 0 |

### Why the last were last

| The last tenth of the gateways | Took | Its limit | Why |
|---|--:|--:|---|
| `rough-storm` | 59.7, 59.4, 59.1 | 50.2 to 50.7 | **More work, and a fault.** The three slowest in every run are gateways 249, 224 and 201. They have the thinnest radio, 120 kbit/s, and the workload cuts it for 8 s. They spend 47 to 67 s sending, and 8 to 14 s in silence and failover. |
| `churn` | 28.7 | 23.2 | **More work.** The slowest three send for 26 to 27 s, after 5 to 8 s of the check at a start. |
| `national-small` | 20.4 | 18.2 | **More work.** The last has 42.5 s of bytes for its radio, and takes 45.3. |
| `flood` | 4.4 | 1.5 | **More work, and waiting for others.** Gateways 0 to 2 have most objects. They wait 5 to 6 s for receipts, while the archives wait for the one disk that all 30 share. |

The gateways that are furthest over their own limits are others. They have little to send, and wait for the check at a start: 10.5 of 12.0 s in `national-small`, against a limit of 2.0,
and 3.3 of 6.9 s in `churn`. In `rough-storm` that check took 6.1 of their 10.2 s in one run, 4.5 of 7.8 in another, and nothing in the third.

### What follows

1. **On radios the machines are busy, and the busy part is the radio.** It is 70 to 76% full, and the drain is within 1.1 to 1.3 of its limit. Processors and disks are nearly idle.
   So give each radio less to send: pack pictures, and spend fewer of the 17 to 23% of bytes that are not payload. Faster code would gain nothing here.
2. **The tail is mostly in the limit too.** A gateway's bytes can leave by no other radio, so its work cannot be spread or repeated elsewhere. Only sending less shortens it.
3. **Where they wait, they wait for the check at a start.** Half of the gateways get their first receipt after 10 s in `churn` and `national-small`, and after 3.5 s in `rough-storm`, where no archive is dark at first.
   A large backlog hides that, since bodies go meanwhile. A fresh reading does not. That needs a change in how they coordinate.
4. **Reads have the worst tail:** their slowest 1% take 18 to 45 times as long as the typical one, while laptops compute for a fifth of the time at most.
5. **Without radios, the drain is over four times its limit,** and the archives are on disk for 82% of the time. Here they share one disk, so separate machines must confirm that before it is tuned.
