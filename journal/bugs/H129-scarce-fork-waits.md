# H129: the scarce side of a fork waits behind objects that are safe

**This bug is fixed:** see [The scarcest objects go first](../scarcest-first.md). The rest of this page is from when it was open.

**How it showed.** The lab's `chaos` once broke `noticed` on an overloaded host: after two faults, repair stood still for 60 s with one and two copies left to make. Nothing of that run was kept.
Reading the fetcher for a cause found this one, and a script in `testing/known` shows it on real processes. An archive on a slow line fetches 30 photographs that have three copies, while one side of the same gateway's fork has only one.
With no fork, the scarce objects come first, as [DESIGN.md](../../docs/DESIGN.md) says that they do.

**Cause.** `Fetcher::choose` compares fingerprints only once a producer has no gap left and no request open. Until then it counts copies by position, so each side of a fork passes for a copy of the other.

**Why it is not fixed.** No fix has been built. Comparing, before any safe gap, the claims in which we have no gap would mend the script's case. It would not mend the side that goes on growing, whose claims always have a gap.
It would also put lookups in the index into each ranking of the producers, in a storm too, and that could not be measured at full size.

**Meanwhile** the side is fetched once the archive has the rest of that gateway's objects. It costs time, in which those objects have fewer than three copies.

## It may not be what `chaos` met

`chaos` restores and wipes ten gateways, so it has such forks, each of a few objects. But four smaller runs of it, with 60 gateways and 16 archives, did not show that they were the cause. The lab was changed for them to name the objects that were short.

| Run | The longest repair | What was last |
|---|---|---|
| On three shared cores | 25 s | Objects of several gateways. |
| On one shared core | 126 s, while a pause lasted 96 s | 44 objects of a gateway with no fork. One look at the disks, which that change doubled, took up to 45 s. |
| Archives on 4 Mbit/s | about 100 s | Five objects of a gateway with no fork, which had one copy on their side of the partition for 72 s. |
| The same, with another seed | 95 s | Two objects of a gateway with no fork. |

Every repair ended by itself, and the count never stood still for 60 s. Only the first run was played to its end, and it held.
So a few objects can wait for over a minute with no fork, when archives are far behind. Why has not been traced. By the code, a request waits in its source's queue however scarce its objects are, a producer's open request is not
given up for a more pressing one, and the claims of an archive that has lately let us down wait while others leave anything to ask for.
