# A fault test that failed now and then

**The problem.** `empty_old_and_rotten_disks_are_refilled` failed on a fresh machine. Played 96 times, eight at once on six busy
cores, it failed four times, in two ways. The nodes' folders were kept.

**Three times the analysts counted about 20 objects fewer than the archives, for the whole minute of patience.** The first guess
was a fetch that had stalled after the rollback. But the stopped analysts listed every object: only the count was wrong. An analyst
that lists a batch of which no archive has a copy shows an archive's count in place of its own, and asked for a fresh one at each
census that it took *unasked*, every two seconds. A `status` takes a census too, and put the next off. The lab asks twice a second,
so the count stood still for good, as it would under any dashboard. The system was wrong. Every census now asks, and
`an_analyst_that_lists_a_lost_object_keeps_counting_new_ones_however_often_it_is_asked` hangs without that.

**Once a saved object was on no archive.** The gateway had counted it as rotten. The lab had damaged it between its fsync and the
answer to its `put`, and excused only objects whose answers it already had. The lab was wrong. It now excuses the ids that it
damaged, whenever their answers come, and no others.

`scripts/repeat-fault-tests.py` repeats every fault test in this way.

## Every fault test, a hundred times

260 tests, 100 runs each, eight at a time on 8-core machines, at `d2d231f`.

| Failed | Test | Why |
|---|---|---|
| 39 | A stolen gateway's floods | Its offers kept the disk's queue full, so the archive declined honest batches. Each member now has a share. |
| 31 | Objects that are lost for good | Mostly, a gateway dialled its own archive as a witness, and the second connection hid the first one's offer to mend. We first blamed the seals that a gateway now erases, and then its cold reads. Two runs failed in another way: the analyst never listed what was then lost. |
| 100 | A disk that stalls | Two changes disagreed on whether `held` counts what is not committed. It does not, and the test now checks that. |
| 100 | The program heeds no plant | The test read a file that is not packed with it. |
| 7 | An empty archive refills from several peers | A peer that had once said `Later` was left to rest for most of the refill. Its rest now ends when it has answered. |
| 2 | A full roster | A gateway passed 32 MiB. A release build did too, and is now smaller. |
| 2 | A full archive signs nothing | It signed late, for what was durable. The test now lets those receipts arrive before it counts. |
| 1 | Rotten disks are refilled | The lab rotted an unsent object, and then called exit 3 a breach. It now writes that object off, as an operator must. |
| 1 each | The fewest copies first; 2 GiB in little memory (the analyst took 64.4 MiB); a garbage rewrap is undone | **Not understood.** |

A second hundred, at `a38d6b3`, was stopped after about three quarters of the tests. It caught a new fault: the cure for
[a near liar](simulation.md) kept a gateway that is nudged every two seconds from the only archive in reach, in 12 runs. A nudge now
ends that wait. These still fail now and then:

- **Objects that are lost for good, 4.** An analyst counts copies from claims. If all three holders roll back before it has listed
  those batches, it forgets them with no alert. Making the test wait for the listing was refused in review, since that hides the fault.
- **A roster full of made-up machines, 3,** at about 33 MiB in a test build; **2 GiB in little memory, 1;** and **the fewest copies first, 1.**
