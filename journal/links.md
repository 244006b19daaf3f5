# Links that are slow by exactly as much as they are told

Status: current

**The problem.** The number is a wait over what the link alone would need, with a target of 1.05. Any error
in the lab's links lands in that 5%. The kernel that we measure on has no `netem`, and stream links must work
without privilege anyway, so the shaping is ours: `testing/links`.

## The model

A queue is one number, the time at which it will be empty. Bytes are stamped with their arrival when they
are read, so a thread that wakes late delays some bytes and never lowers the rate. A token bucket refilled on
a timer loses every tick that it misses.

Bytes cross two links, the sender's and the receiver's. We worked through three ways to charge both, and built the last:

| | |
|---|---|
| One queue, then the other | 29 archives sending to one each fill their own queue before the receiver's shows it: 29 bandwidth-delay products, or 870 ms at 1 Gbit/s, where there should be one. |
| Book the second queue ahead of time | One radio, booking 600 ms ahead, leaves an archive's link idle for everyone else. |
| **Join both now, and leave with the later** | Both rates are exact over any span longer than a queue. Each queue overshoots by at most one parcel a connection. |

A queue is never shorter than 20 ms, or a link with no delay would run dry between two wakes.

## Measured

`cargo run --release -p blindmesh-links --example accuracy [packet]`, on a shared 32-core machine, one run
each. Each sender dials, sends and awaits one byte. The figure is the slowest sender's time over the ideal:
two round trips, and payload over rate.

| | Stream | Packet | Packet: link bytes over payload |
|---|---|---|---|
| One radio (256 kbit/s, 600 ms), 200 kB | 1.001 | 1.060 | 1.082 |
| 30 radios with 2% loss | cannot apply | 1.377 | 1.104 |
| 970 radios into 30 archives | 1.004 | 1.076 | 1.083 |
| 970 links of 4 Mbit/s | 1.018 | 1.276 | 1.077 |
| 100 Mbit/s, no delay | 1.008 | 1.037 | 1.041 |
| 1 Gbit/s, 60 ms | 1.002 | 2.796 | 1.037 |
| 29 such senders into one | 1.001 | 1.496 | 1.049 |
| Unshaped: one connection; 970 | 6.0; 27 GB/s | 1.3; 6.8 GB/s | 1.037 |

The packet column is plain TCP with BBR, so it includes headers (3.6%) and slow start. One connection reaches
only 43 MB/s over 60 ms, which fits Linux's default cap of 4 MiB on a send buffer. A real host has the same cap.

## What went wrong

- 970 radios first came in at 1.06 to 1.07, while 30 came in at 1.001. We guessed that the kernel stalled while
  growing the table of descriptors. Growing it early moved the fastest dials by about 40 ms and the ratio
  not at all. A profile of just that half second showed `mprotect`: glibc grows each thread's heap a page at a time
  under the process's one lock. Growing the heaps at start gave 1.001 in three runs of three.
- The fast path checked for a cut, then spliced. Now and then a byte that was written just after the cut
  got through. It now checks after it has the bytes.
- Loopback sockets can swallow megabytes, which would hide a slow link from its sender. The sender's
  buffer is not the proxy's to set, but it is sized in segments, so the proxy offers 1,448-byte ones.

## What stream links cannot show

The proxy's kernel acknowledges everything, so TCP keepalives and `TCP_USER_TIMEOUT` never fire across a
cut: only a node's own timers find it. There is no slow start, and no loss. Packet links have all of these.

## Power cuts

The first recipe copied a mounted ext4 image and mounted the copy, which takes time in proportion to the data.
`EXT4_IOC_SHUTDOWN` without a journal flush stops the file system where it stands, and mounting it again replays
only what was committed. The kernel still writes back pages that are 30 s old, and one file's fsync
commits other files' names, so a cut loses less than the worst disk could. The simulation covers the rest.
