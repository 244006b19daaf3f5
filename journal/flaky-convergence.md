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
