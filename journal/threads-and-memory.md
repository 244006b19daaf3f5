# A node's threads, and where its memory goes

Status: current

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

## A gateway with a full roster

`a_roster_filled_to_its_bound_fits_every_machine` failed 6 runs of 100, just over 32 MiB. We guessed at copies made while the roster is
merged or saved, and found none that mattered. Of a test build's 30.6 MiB, 20.9 were pages of its code and libraries, 2 its heap at rest, and 7.6
the roster, which held each retraction both as bytes and decoded. The first figure depends on the page cache: a binary that had just been
copied showed 3 MiB more.

A retraction's objects now stay in its record's bytes. Filling the roster with other deeds then showed two worse cases. The decisions held
a third copy of every trusted run, and a fourth while a new roster replaced the old; they now hold only the records' indexes. And a
decoded list had room for up to twice its length.

| A gateway's peak in a test build, with a roster full of | Before, MiB | After, MiB |
|---|---|---|
| retractions (30 and 40 runs) | 30.1 to 31.3 | 27.2 to 28.7 |
| `Vouch` records of 128 runs (single runs) | 58 to 61 | 33.8 |
| `Date` records of 65 runs (single runs) | 37.7 | 33.5, 33.9 |

Runs are still held twice. Leaving them in the bytes too should save about 5 MiB, but would change every use of `Trust`.
A release, which rests 2 MiB lower, was not measured after the change.

## Code that never ran

Deltas, binary records and priorities made the program larger, and a gateway that served S3 reached 33.3 MiB in an optimised build without LTO. About 23 MiB of a busy gateway were pages of the program.
With each page that runs, Linux maps 64 KiB of its neighbours, but none beyond the end of a mapping. So a gateway now divides its code into mappings of 16 KiB (`divide_mapping`).

| Peak of such a build, with four `put`s at once, KiB (single runs) | At rest | Busy |
|---|--:|--:|
| One mapping | 20,484 | 31,876 |
| Pieces of 16 KiB | 15,844 | 25,044 |

This brings the resident size nearer to what a gateway needs, and does not make it need less: the kernel could always have taken those pages back. It costs about 2,000 mappings, for which the kernel should take about half a megabyte.

## A margin with 20,000 gateways

`the_largest_honest_roster_and_a_removal_fit_a_gateway` passed every run on our machine and then failed in CI, with 32,952 KiB where it allows 32,768. We had looked only at whether it passed. Its figure had been within 0.3 to 1.2 MiB
of the limit all along, and two other tests were as close. **Read a bound's margin over ten runs before trusting it.**

`massif` put the roster at 7.2 MB: 2.5 in decoded profiles, 1.8 in members, 1.3 in the records' bytes, 0.8 in names and 0.7 in indexes. What varied from run to run was not the roster, but the spare blocks in which its records had come.

| The tests' figure, MiB, in the gateway's first life | Before | After (six runs) |
|---|--:|--:|
| The largest honest roster | 30.8 to 31.7 (seven runs) | 29.7 to 30.4 |
| Full of made-up machines | 31.5 (two runs) | 29.7 to 29.8 |
| Full of small records | 30.2 (two runs) | 28.4 to 28.5 |

The changes were measured together. By their sizes, names and keys of one word save 0.8 MB with 20,000 machines, heads with no spare room save 0.7 MB with 7,700 records, and giving back spare blocks after a change of the roster removes up to 1 MB of variation.
Decoding profiles only when they are read would save 2 MB more, but changes every use of them, and was not built.

The tests subtract the code that is mapped at their end from the process's peak. After a restart, a gateway sheds code, and up to 2 MiB of that passed for its own memory. They now give it the same work in both lives, with the same limit.

The two tests of many S3 uploads allow 12,288 KiB, and one run in ten took 12,336. Deltas had added to each upload's buffers. We guessed at the spare blocks, wrongly.

| `a_hundred_slow_uploads…`, KiB, on a busy machine | Runs | Least | Median | Most |
|---|--:|--:|--:|--:|
| Two uploads have buffers at once | 20 | 9,616 | 10,740 | 11,728 |
| The same, with no spare blocks | 20 | 9,520 | 10,570 | 11,468 |
| **One has** | 30 | 8,824 | 9,940 | 11,372 |

A gateway packs on one thread, so a second turn only let one upload's encryption overlap another's packing or fsync. What that costs in speed was not timed.

## A queue that took twice its bound

`stress34` saves a million tiny files behind a hung link, three times. We had taken a release's code for 12 MiB, and never measured its whole peak. That was 27.9, 33.2 and 33.6 MiB after each outage, of which 16.7 were code.

`heaptrack` showed 7 MB in the queue of saves, whose bound is 3 MiB. A queued object was counted at 384 bytes beside its body. Its list has spare room, and is copied as it grows and as it is written, which makes about three times its entry.
**Counting that truly gained nothing:** the peak was then 33.9 MiB. A drain leaves 12 MiB resident, and the next outage's large blocks have mappings of their own, so they come on top. We took the 12 for holes in the heap.

So we had a gateway [give back its heap's free pages](../experiments/trim-each-second.patch) in each second in which it ticks. With a fifth of the files, a debug build's peak beside its code went from 15.3 MiB to 11.4.
**With all of them it was 11.2, 14.4 and 18.2 after each outage,** so something else grows too. And the tests of wiping look for plaintext in just those pages. We withdrew it.

**The bound is still missed, by 2 MiB.** The script allows 20 MiB beside the code, where a release has room for 15. The next step is `heaptrack` over all three outages, at their full size.
