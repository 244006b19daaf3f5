# The lab's reads and floors

Status: current

The lab had to measure three new things, and had two faults. All figures are from a busy machine, with the release build of `090a275`.

## Reads by name

The lab read by id, which says nothing about whether a reader is up to date. Every object of a workload has a name of its own, so a stale read by name is one that says "not found".

| Option | |
|---|---|
| Draw names as ids are drawn | The oldest objects are the most popular. With a skew of 1 over 50,000, about one read in 5,000 asks for any of the newest hundred, so a stale reader would pass. |
| Save one name again and again | It would change the objects of a workload, and the checker's rule that each name is listed once. |
| **The same draw, but every tenth read asks for the newest confirmed write** | Chosen. The other nine can be compared with a run by id. |

A write is confirmed when it is announced. The lab must also drive a program that announces nothing, and there it takes "replicated". It asks the program which kind it is.
The first version went by whether it had heard any announcement, which would have taken a mesh with no quorum for an older program. In a small run with one to three of six archives dark, `090a275` had 2.6% of 190 reads certain, since it warns of every dark archive.

## The lines' floor

`p99_over_floor` counts only a gateway's own link. In `fast-links` the archives' uplinks bind, and that floor cannot be reached.

The lines are one shared queue. Its rate is the least of half the sum of the uplinks, and what three different downlinks can take. Only archives that are live at the time count, since `region` loses
its ten fastest in mid-drain. The queue takes objects in the order in which their waits began. The order of replication, which a gateway's own floor uses, was rejected: a late live write that overtakes the backlog
would hold the shared queue until it was saved, and so a slower mesh would earn a higher floor.

At a quarter of its size, `fast-links` has a floor of 1.76 s by its links and 2.25 s by its lines. That is a quarter of the 9 s that its payload over its uplinks gives. The p99 was 5.3 and 4.2 times those.
Partitions are ignored, so where one matters the floor is too low.

## Stored bytes

`stored_per_byte` is growth over new payload, and not all that is stored over all payload. Histories are made of objects of 64 bytes, whose records would swamp the figure. The same run of `fast-links`, with 20 archives, gave 20.2.

## Two faults

**A destroyed machine was not removed.** Events passed over destroyed machines, and `remove` is the one event that still means something for them. `revoked` was then untested, with nothing listed as not applied.

**A roster change beside a dark archive stalled the run, in two ways.** The admin's command waited about 10 s for that archive, and every later event waited for the command. It is now given one second. And the lab
looked only once at whether every archive had the change. If one was dark then and came back later, the lab waited out its whole patience: a workload of 15 s took 77 s, and now takes 18.
The first fix let two threads note that moment, and the later one overwrote it, so that a backlog no longer counted as sent after the removal. An existing test caught that.
