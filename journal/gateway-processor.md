# A gateway's processor time for each byte sent

Status: current

A gateway has the system take back every block of 64 KiB or more, so that none stays as a hole in its heap. Sending takes several such blocks for each batch,
and a profile showed page faults and unmapping far ahead of hashing and TLS.

| | |
|---|---|
| Let glibc keep large blocks | Its holes were [H38](bugs/H38-many-watched-files.md). |
| A buffer to use again in each of the store, the publisher and the connection | Three mechanisms, for bytes that pass from one to the next. |
| **The gateway's allocator keeps up to eight wiped blocks, and 2 MiB** (`node/spare.rs`) | Chosen. It resizes the nearest, which keeps its pages. All are given back before a block is packed hard. |

A batch's bodies, and a range of a large object, also get their room at once.

| Sixteen gateways drain to three archives over loopback, ns a byte | Before | After | Target |
|---|--:|--:|--:|
| Objects of 12 MB | 4.4 | 2.7 | 2 |
| Objects of 29 kB | 15.2 | 6.3 | 3 |

Each is one run of an optimised build without LTO, on a busy machine, and includes the process's start. A gateway that has sent a backlog rests about 1.4 MiB higher.
A first run showed 0.9 ns, but its objects were all alike, and so went as deltas.

**Not done.** Batches in flight still hold their bodies, so the window is still 2 MiB. The cipher of objects is unchanged: it costs time when they are saved, and none when they are sent.

## Saving CSV

The target is 12 MB/s a core. Finding the columns took 53 to 70% of a gateway's time, and the least squares alone up to a quarter. Three changes leave the packed sizes as they were:
the sums take eight rows in a pass, a grid works out its exact places once, and the tables hash with foldhash. They were measured only together, once, on a busy host.

| MB for each second of processor time | Files of 29 kB, before | After | One large file, before | After |
|---|--:|--:|--:|--:|
| Campbell TOA5 | 3.3 | 4.1 | 4.0 | 5.0 |
| Schwingbach | 3.6 | 4.1 | 6.3 | 6.8 |
| Made-up rows of six readings | 5.4 | 5.2 | 6.7 | 6.7 |

**That misses.** To reach the target, a block would have to use the predictors of the one before it. But a gateway forgets all that it knows of a plaintext after each block, since it may be stolen.
