# A rewrap in year ten

Status: current

## The problem

Ten national years make 37 million capsules. At `412e7ab7` one took 4.6 kB of a laptop's link and 390 bytes of each holder's memory. So a laptop's removal would have taken 31 hours
and 2.7 GB on the largest archive, 15 times a year. The aims are a day, and 256 MiB.

## An archive's lists

An archive lists the capsules that are due, those that wait out their grace period, and those whose period a second removal has overtaken. Only the first could be a window, since the rest stay for a week.

| Option | |
|---|---|
| Eight bytes for each, in memory | 56 MB on the largest archive, which has about 40 to spare. |
| Counts for each stretch of ids, and periods by a rewrap's place in the key log | Nothing more is stored. But one change means reading a hundred capsules again, and a count that drifts to zero would say that a rewrap has ended. |
| **The same lists, as rows of the index** | Chosen. No rule changes, and the counts are saved in one transaction with the rows. |

The file of grace periods is gone. It had two numbers for each rewrap, and was written whole 64 times a week. A period now notes when it began, by a clock of time spent running, and only that clock is saved again.
So an archive that loses its index begins its periods again. That keeps old seals for up to a week longer, and never erases one sooner.

We first kept the counts in memory, and loaded them when the store said that it had rebuilt its index. But a change in between would have written the old counts into the new index, where they would have stayed for good.
Now the row of counts is the proof that the lists are there. Without it nothing is changed, reported or erased until a survey has made them again.

## The laptop's link

- The laptop that rewrapped then checked its own rewraps, for which it fetched capsules again. It no longer does. A copy of its key in a thief's hands is still checked by the others, and the reseal still keeps what was erased.
- Only one laptop worked, however many ran. Now each takes pages that begin at random, for as long as a list has over 65,536 capsules and shrinks. By arithmetic, two of ten laptops then overlap on about one page in four at that length, and one in a hundred at 1.8 million.

## What was measured

Three archives on loopback held 100,000 capsules, written by the lab's backfill with one row a day, and had a grace period of a minute. One laptop ran. Each figure is one run on a very busy machine,
of a quick release build before and a test build after, so the times say nothing.

| | Before | After |
|---|--:|--:|
| The largest archive's heap: before the removal, and at its peak | 9 and 54 MiB | 10 and 29 MiB |
| The laptop's link, for each capsule | 9.1 kB | 4.9 kB |

The memory is the lists' gain, and the link is that of not checking one's own work. We had expected 3.2 kB. The two archives that hear of rewraps from the first fell far behind it, so the laptop probably rewrapped much of their lists again.
At 4.9 kB, one laptop on 20 Mbit/s needs 20 hours for year ten, if it fills its link. It filled 60% of it at `412e7ab7`, so a day is likely to take two laptops.

With 200,000 capsules and four laptops, the heap peaked at 31 MiB. By the end of the rewrap the laptops had moved 1.0, 1.3, 1.4 and 3.3 kB for each capsule. So the busiest moved a third less than one alone, and all together half as much again.

## A key for each month

The other way is to wrap each month's seeds once, under a key for that month, and later to rewrap only those 120 keys.

| | Each capsule | A key for each month |
|---|---|---|
| A removal in year ten | 37 million rewraps | 120, and the last month's capsules |
| A thief who has the laptop, and gets an archive's disk after the erasure | Opens what the laptop had read, by the seeds that it kept | The same, if the laptop never stored a month's key |
| A thief who has it for one minute before the removal | Copies seeds at 2.4 kB each, so 60,000 of them | Fetches 120 keys, and opens all ten years from any disk, for good |

The last row decides it. The wraps under a month's key are never replaced, so nothing can take that back. Today the same thief needs 90 GB and half a day, or an archive's disk from before the erasure.
The erasure exists for just this thief, so months would make it pointless. They were not built.

## What is still open

- **Checking.** With shares, every running laptop checks every archive's rewraps, and fetches the capsule for each. That is 590 GB for each laptop in year ten, which its week does not allow. What goes unchecked is still resealed, so no key is lost.
- **Envelopes** (K70). Ten national years have 271 generations and 60 laptops, or 22 MB that must spread, which fits. But an archive also keeps the first 32 MiB that reached it, and 215 MiB are spoken for.
  The mend that we would try is an envelope whose recipient is a later generation that has seen it. Every analyst could check that one, and old envelopes could then go.
