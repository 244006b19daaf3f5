# The national storm, on separate machines

Status: a record of runs

## The question

Do 10,000 gateways and 120 archives that keep six copies drain a storm near its floor, with a fifth of the archives dark and a region lost at the peak?
One machine cannot say. Ours has 32,768 process ids and 32 cores, and the fleet needs about 100,000 ids and a core for each busy archive.
`national-small` has all the archives but a twentieth of the producers, and what we most suspect (the census, have-lists, the book, the roster) grows with the producers.

The first run left a second question that needs the same size: with the census counting only what changed, and a returning archive quiet, where does the wait go, and does the mesh settle?

A third: 300 archives never settled on our machine, where each had a twentieth of a core or less. Is that the protocol, or only the processors?

A fourth: a thousandth of the bytes makes the floor 10 s, of which a gateway's check at its start takes most. Does the excess stay the same with ten times the bytes, or grow with them? And last, the verdict on the final code.

For release 0.2.0 there is a fifth. `national-small` now meets its goal, since seats spare a start its dials. Does that hold with twenty times the producers, where the slowest waited for receipts?
And do archives stay within 256 MiB, and gateways within 32, with the new roster and the larger program?

## How it is played

| Option | |
|---|---|
| Spread the lab over machines | Its director, its meters and its checker all reach into every node's folder. Each would need a server on every host. |
| The older [driver for several hosts](../testing/drivers/hosts/README.md), with its proxy | A proxy shapes only the end that dials, and loses no packets. Homes' thin uplinks are half of this question. |
| The kernel's `netem` on each host | Our kernels lack it, and it would be a second model of a link. |
| **That driver, with the lab's own packet links** | Chosen. Each host's switch hands packets for other hosts to their switches over UDP. It took about a hundred lines. |

`national-small` had "given no verdict" only because its one run was interrupted. Left alone for four minutes it keeps every promise.
Its p99 was 2.35 times the floor on our busy machine, and 1.29 on five others with the same program. So one machine's figures say little of this workload.

## The runs

Each is one run, on virtual machines whose speeds differ by up to a factor of two. All of them, the small ones too, took 333 core-hours.

| Commit | Workload | p99 wait | Over floor | Of that, for receipts | Archive, MiB | |
|---|---|--:|--:|--:|--:|---|
| `00a09a46` | `national-region` | 36.1 s | 3.49 | 20.1 s | 540 | Had not converged when it was stopped. |
| `3d06cea9` | `national` | 23.2 s | 2.29 | 8.4 s | 190 | Converged. Not judged: the survey was cut short, and three hosts' records were not collected. |
| `878fa050` | `national-region`, ten times the bytes | 100.4 s | 1.153 | 4.0 s | 250 | Converged. Not judged, for lack of time. |
| `6f2ac976` | `national` | 19.8 s | 1.94 | 6.2 s | 192 | All promises held. |
| `6f2ac976` | `national-region` | 22.0 s | 2.17 | 6.5 s | 240 | All promises held. |

The later commits have other work on the drain too. The time for receipts is the mean of the slowest 1%.

**We doubt that 1.15 can be had with a thousandth of the bytes.** A gateway's session begins after about 2 s, and its check then waits 4 s and six round trips for dark witnesses. That alone is nearly the floor.
The wait is what lets a removal reach it, so we left it. Nor did we change the workload: the larger objects are a second measurement, and not the target's.

## What broke

The first full run (`00a09a46`, with the region lost) replicated everything, at 3.49 times the floor. Then the dark archives returned, and three minutes later one of them still heard only 52 of 96.
An archive reached 540 MiB. Profiles and a count of bytes by kind of message found these, worst first.

1. **The census held the engine's lock.** It looked every producer up in every list, and took 27% of a rented archive's time in the storm. The slowest 1% of objects waited 20 s for receipts. [Its page](census.md) has the cure.
2. **So did the search for what is stranded,** twice a second over all the dark archives' lists: 15 to 25%. It now looks only at producers whose claims have changed, and has left the profile.
3. **An archive that returned told everyone that everything was stranded.** While it was cut off, that was true as far as it knew. By our estimate it was 1.2 MB for each of 180 followers, down a 15 Mbit/s line. Heartbeats waited behind it, connections were dropped,
   and each new one was told again. Now a long list goes a little at a time, and is mostly void before its turn. With 500 producers, that took it from 79 kB/s at each archive to 8.
4. **Its stale announcements spread like a cold.** An archive without the batches cannot tell an old announcement from a fork, so it took them as news, had three holders pledge each away, and caught them again from the next archive that it compared books with.
   Now a comparison ignores what the book outgrows. With 500 producers, answers to roll calls in the half minute after the return went from 161, 229 and 232 kB/s at each archive to 76, 9 and 21.
5. **It fetched the whole book from one peer after another,** 130 MB in 25 s, since its own differs in every part until the old announcements are dropped. Now such comparisons have rests between them, which double. We have no figure for this alone.
6. **Every witness told everyone of every gateway that called on it.** In a first sync that is dozens of reports for one visit. It was 40 kB/s at each archive, of 105, and is now under 2.
7. **An archive checked some fifty signatures under its lock for each gateway that started:** 22% of its time while 7,000 did. It still spends that, but outside the lock.

## What lost

| Option | Why not |
|---|---|
| Say nothing of what is stranded while fewer than half of the archives are in reach | That is also how a real loss of most archives looks, which is when it matters. |
| Tell a follower only of archives that it cannot reach itself | A lost region is unreachable for all, and keeps something of most producers. Laptops do not say whom they reach. |
| Make the next comparison wait only while pledges are being asked for | Built first. It was in force when an archive fetched those 130 MB. We did not find out why it let them through, since a plain rest needs no such knowledge. |
| Only remember the last few announcements that a book has replaced | Kept too. It covers a short outage, and a night's is dozens. |

## At release 0.2.0

Each is one run on 48 machines of eight cores, built without LTO. The five took 290 core-hours. *Stolen* is the share of an archive's host that its hypervisor gave to others during the storm.

| Commit | Workload | Median wait | p99 over floor | Largest archive, MiB | Where the slowest uploads were | Most stolen |
|---|---|--:|--:|--:|---|--:|
| `0603049e` | `national` | 7.5 s | 3.05 | **341** | At two fast archives, whose lines fell from 14 to 4 MB/s | Not recorded |
| The same, with debug logs and a profiler | `national` | 6.2 s | 1.88 | **319** | Few were slow | 60% |
| `07637784` | `national` | 6.0 s | 3.33 | 215 | 191 of 209 at two fast archives that were clerks | 36% |
| `71aec974` | `national` | 6.4 s | 2.09 | 199 | 72 of 94 at the archive whose host lost 45% | 45% |
| The same | `national-region` | 6.7 s | 1.73 | 243 | Few were slow | 45% |

The second run was not surveyed, so it has no verdict. The others kept every promise that is judged, and all 559 reads of each were certain.

**The median fell from the 9.8 s of `b82db626`, and the p99 rose from its 1.58.** We did not play that commit on these hosts, so we cannot say how much of the rise is theirs.
Our guess is that the wait at a start had spread the uploads out, and they now reach the eighteen fast archives together.

**Memory.** Five archives of middling size and one home moved several times as much as their like, and grew in steps of up to 65 MiB. We inferred that they were clerks, which queued each announcement for every archive without a bound. With a bound, no archive passed 256 MiB.

**Who should be a clerk?** With the bound we also made the fast archives the first choice, for their lines. That was wrong, since they are short of processor and not of line. They are now the last choice of those that are not thin. No run has the bound with the old choice, which went by keys.

**What is left.** A fast archive uses one core for 15 to 20 MB/s. In a profile of two of them, the engine's lock was held for 61% of the samples.

| Share of the samples | |
|--:|---|
| 25% | Ticks, of which the review of shares is 7 and the census 3 |
| 14% | The outcomes of jobs |
| 11% | Messages |
| 13% | Checking announcements, outside the lock |
| 6% | Commits, outside the lock |

No one item would give 1.15. Each fast archive took about 500 uploads, and no other took more than 60. A gateway is asked to move only when its archive's line is full, and not when its processor is. That is the next thing to try.

## 300 archives

They settle, given processors. On 64 cores, and on shaped links, the last connection was dropped about 30 s after the start, on the host that we watched. Each had a fifth of a core, and the hosts were overloaded. We did not try the old program there, or the new one on twelve cores, so we cannot say
what the mends above contributed. A sixth of an archive's time then went on asking whether the archives that only dial were lost, since those can never reach each other. Such pairs no longer count.

## Wrong guesses

- **That the storm would be the hard part.** It was only slow. The return of the dark archives was what did not end.
- **That crossed dials kept connections from settling.** The logs showed two archives closing each other's connections in turn, for minutes. That stopped once their lines and locks were free, with no change to dialling. The race is still there for an overloaded mesh to find.
- **That a survey could begin by listing everything on each laptop.** With 10,000 stations that had not ended after 150 s, and a run lost its verdict to it. It now goes station by station.
