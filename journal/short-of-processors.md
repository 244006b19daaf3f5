# When the machine is short of processors

Status: replaced in part by [first copies first](first-copies-first.md), for `Busy`

**The problem.** Since the first release, `flood` had got a fifth slower, and live writes during a rewrap waited 0.7 s, where it had been 0.4.
We sampled whole fleets with `perf`, by role and by half second, and set each write's wait beside that.

Cells list every run. Those on 8 cores are of builds without link-time optimisation, except for `bdbcb7d`, which is therefore flattered a little.
Machines of one kind differed by up to 60%, and a machine's first run is slower, so compare only within a row. The lab's checks were skipped.

## Resting while ticks come late

In the last part of a drain, analysts and the spreading of further copies had more than half of the cores, and nobody waits for either. `Busy` holds
spreading back, but only above 13 MB a second of first copies, which a machine that is short of processors never reaches.

The engine already has a probe that waits for just what a receipt waits for: its own tick. The driver now says how late each one is, and a request
for what has three copies is followed by a rest of some multiple of that (`sync/lateness.rs`). It needs no message, and works on an analyst too.

| 8 cores | No rest | 10 times | **40 times** | 150 times |
|---|---|---|---|---|
| `storm`, 30,000 objects of history: worst gateway | 2.13 | 1.64 | 1.45 | 1.82 |
| Its p99 wait, s | 31.7 | 31.2 | 31.1 | 31.1 |
| `thousand` at 0.3: p99 wait, s | 7.8 | 7.1 | 5.6 | |
| `short/flood`: p99 wait, s | 1.65, 1.67 | | 1.35, 1.48 | 1.42, 1.32 |
| Its convergence, s | 4.2, 4.3 | | 3.9, 4.3 | 6.4, 5.3 |
| A heal with 12 archives: live p99 during the rewrap, ms | 898 | | 204, 242, with the cheaper reserve below | |

**The gain on `storm` did not repeat.** With a quarter of its history, on three machines, the worst gateway was 1.39, 1.61, 1.64 before all of this
page's changes, and 1.25, 1.54, 1.78 after. The p99 over floor was 1.06, 1.07, 1.08 and then 1.06, 1.06, 1.08, with waits of 30 s. On two other machines
`short/flood` showed no gain either. So the rest helps where processors are very short, and is within the noise elsewhere.

We had hoped to delete `Busy`. Without it, `flood` at 0.6 on 32 cores took 3.5 s and not 1.8, with cores idle. We take that to be the disk, which ticks do not feel.

## What the newest first cost

Most of what `flood` had lost was not in the profile's hot spots. A [plan](newest-first.md) fixes the size of a whole backlog's batches, and is made
when the link comes up, before its rate is known. So a gateway on a fast link sent all its backlog in a radio's batches of 64 KiB, and not 512,
each with its signature, receipts and requests.

| `short/flood`, 8 cores | p99 wait, s | CPU a copy, µs |
|---|---|---|
| `bdbcb7d` | 0.89, 0.76 | 2.05, 1.82 |
| As it was | 1.44, 1.38 | 3.10, 2.91 |
| Never jump, as a bound | 1.06, 1.09 | 2.42, 2.46 |
| Drop a plan once the rate has doubled. The jump has been made by then | 1.53, 1.52 | 3.02, 3.08 |
| Batches of a 32nd of the backlog. That would be bad for radios too | 1.33, 1.32 | 2.82, 2.72 |
| **Within 100 ms, and with no rate known, send in order for a second** | 1.01, 1.07 | 2.40, 2.38 |

It does nothing for `thousand` on 8 cores, presumably because handshakes there take so long that every link looks like a radio: 4.3 s with it and without, 3.3 with no
jump, and 2.6 for `bdbcb7d`. A limit of 400 ms gave 3.4, but would delay real radios' newest readings.

| Release builds in turn, 32 cores, stream links | `bdbcb7d` | Now |
|---|---|---|
| `flood`: p99 wait, s | 2.84, 2.57 | 2.11, 2.27 |
| CPU a copy, µs | 4.51 (the machine's first run), 2.61 | 2.67, 2.63 |
| Converged, s | 33, 28 | 22, 23 |
| `revocation`, with its events closer together: live p99 during the rewrap, ms | 443 | **648** |
| The same before any fault, ms | 14 | **95** |

## What live writes wait for

Not the rewrap. On 32 cores, every write of the first second or so after the heal ends at about the same moment, and after that the median is under 50 ms.
In that second each of 460 processes merges the other sides' records and stores the roster: twice in `data/`, once in `identity/`, and as much again
for the reserve against a full disk, with five fsyncs. A gateway sends nothing until a removal is stored, and in the lab they all share one disk.
That cause is inferred from the code and from the timing, and was not traced.

The reserve is now allocated and not written, where the file system can. With that, the rests and a cheaper failover, the p99 went from 1,119 to 648 ms,
in one run each. The target of 100 ms needs a roster that is appended to. Putting off the copy in `identity/` would help, but a wiped store could then forget a removal.

## Smaller things

- Searching ordered maps was 12% of the samples under live writes, most of it for producers in each archive's have-list. Those are hashed now.
- `ls` searched every name for rivals three times over. A name with one object has none. And the next page is looked up while the last is printed.
  On a busy machine 50,000 names took 0.55 s before, and now take 0.32 and 0.25, in turn with 0.26 and 0.27 for `bdbcb7d`.
- [One fsync cannot do the work of the outbox's two](damaged-outbox-end.md), but an upload need not wait for the second. `put --wait` in a loop takes 8.1 ms,
  against the first release's 7.1, which is within the noise. A refill takes 0.21 s, against 0.33.
- Lookups in the index were a tenth of the samples during a rewrap, and 2 to 3% otherwise. They were left as they are. These runs had it all in the
  page cache, so they say nothing of a cold disk.
- The lab's own `status`, five times a second, was 14% of the samples during a rewrap, since each takes a census.

## A second look

We sampled `thousand`, `flood`, `storm` and a heal again, with call stacks. No function of ours has a tenth of the samples. What the waits follow is the
one disk that the whole fleet shares.

- **The storm's worst gateway** had sent everything on time, and its receipts came in bunches, up to 1.7 s late, behind the fsyncs of further copies. Holding those
  back took it from 2.16 to 1.54, in one run each. That rule has taken the place of `Busy`.
- **A gateway's first sync takes 13 fsyncs, where the first release's took 5.** The other eight replace small files: the witnesses twice, the era and the ranges.
  In `thousand`, 962 gateways do so in the same two seconds. Sharing the folder's fsync would spare two at most, so it was not built.
- **In the first second after a heal,** saves stall on all gateways at once. A gateway then spends a quarter of its time making the roster's files, and a fifth
  merging. The roster is only 43 kB, so it is the number of files and fsyncs that costs, and not their bytes.
- **A gateway took 32.3 to 33.3 MiB** in `flood`, of which about 19 are code. Its window is now at most 2 MiB, and not 4. That holds a publisher of small objects
  to about 13 MB a second if receipts take 150 ms. A large object counts for 64 KiB of it, and is not held back.

| Release builds, 32 cores, stream links. Each cell has every run | `bdbcb7d` | Before | After |
|---|---|---|---|
| `flood`: p99 wait, s | 2.84 | 2.56 | 2.41† |
| CPU a copy, µs | 2.94 | 2.82 | 2.93† |
| Most MiB of a gateway | 27.2 | 32.4 | 27.4† |
| `thousand`: p99 wait, s | 2.91 | 3.49 | **3.43** |
| Most MiB of a gateway | 27.0 | 31.6 | 29.1 |
| `revocation`: live p99 during the rewrap, ms | | 202, with its writes ending at 45 s | **753** |
| `put --wait` in a loop, ms | 9.2 | | 9.5 |
| A refill, s | 0.62 | | 0.27 |
| `ls` of 50,000 names, s | 0.22 | | **0.28** |

The last three rows are medians of runs in turn. In the others, "After" is from another machine of the same kind, and the lab's checks were skipped.
† With the command line, the front ends and the node built for size. The whole `storm` on packet links gave a p99 wait of 28.8 s, a worst gateway of 1.21, and 1.085 link bytes.

| Tried, and not kept | |
|---|---|
| Planning a long backlog in 128 batches, and not in a radio's 64 KiB | `thousand` took 3.86 s with it and 3.43 without. At 0.3 on 8 cores: 5.2 and 4.9 with it, 4.8 and 5.4 without. All the other runs under "After" had it. |
| Taking every link for a near one, as a bound on what the newest first costs | 2.96 s, against 2.99. |
| Not resting while ticks come late | 4.14 s, against 2.99. |
| Building those three crates for size | It spares a gateway 1.6 MiB, which it does not need yet. Its cost to `ls` and `put` was not measured. |

**Measure on a real file system.** tmpfs cannot say that a read is cached, so every read there is cold. Each cold read of bodies hashed the next eight batches again, and
serving took 16% of an archive's time, against 5% on ext4, in one run each. It no longer does that. The gain from this, and from hashing a batch in one piece, was not measured alone.
