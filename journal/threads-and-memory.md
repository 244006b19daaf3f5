# A node's threads, and where its memory goes

**The problem.** The engine is one state machine behind one lock. A gateway may have four threads and 32 MiB; an
archive, 256 MiB. All figures here come from single runs on a 32-core machine whose load was 45 to 110, so trust
the memory and the CPU, and not the times.

## Threads

A gateway runs its connections and its engine on the main thread, and has a pool of three for whatever waits for a
disk. Saving takes at most one of those, and long jobs (hashing a large object) at most one, so a commit always
finds the third. The pool's threads end when idle.

An archive has up to three workers, so that TLS runs beside the engine. On `flood.toml` at scale 0.1 that made no
difference that we could measure:

| Workers | CPU µs a copy | Archive's peak MiB |
|---|---|---|
| 1 | 3.17, 3.33 | 32, 32 |
| 2 | 3.83 | 34 |
| 3 | 3.43, 3.26 | 37, 37 |

Nor did raising `TCP_NOTSENT_LOWAT` from 16 KiB to 1 MiB (3.22), so every socket has the value that a radio needs.
We kept three for an archive that has a machine to itself: under the crowd below it used 1.4 cores.

## A gateway's memory

We guessed that bounded queues were enough: 4 MiB of saves, and the publisher's window. But a gateway that was
saving as fast as it could, while publishing, peaked at **43.9 MiB**. The binary's own pages are 14 MiB of that. Each
queue was larger than its bound said:

- a group of saves was in memory twice, as objects and as encoded records;
- buffers that had grown by doubling were counted by their length;
- glibc kept a heap for each thread, each at its own peak.

With those fixed, and a queue of 3 MiB, the same run (1.2 million objects of 256 B, then 2,000 of 200 kB) peaks at
**29.7 MiB**. One heap costs about 7% more CPU for each small save.

## An archive's memory

`cargo run --release -p blindmesh-node --example crowd -- BINARY GATEWAYS 40000` has every gateway upload 29 kB
objects to one archive at once.

| Uploading at once | Archive's peak MiB |
|---|---|
| none | 18 |
| 1,500 | 172, 183 |
| 2,000 | 214, 225 |

That is about 105 KiB for each connection in mid-upload, which holds a parcel, part of a frame and part of a TLS
record. So one archive passed 256 MiB at about 2,300 simultaneous uploads; 10,000 gateways on 30 archives are 333
each. They now share [one budget](attack.md#one-budget-for-uploads).

At 2,000, a few gateways finished up to two minutes after the rest, and we suspected the protocol. They had sent
nothing but their greeting. The example's own process needs about ten file descriptors a gateway, and had 20,000;
at 1,500 the stragglers are gone.
