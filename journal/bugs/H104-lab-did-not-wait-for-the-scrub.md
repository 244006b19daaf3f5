# H104: the lab judged the disks before the scrub had ended

**How it showed.** In a full run of the tests on a loaded machine, `empty_old_and_rotten_disks_are_refilled` failed once: the archive whose disk had rotted held 1,028 objects,
and the others 1,033.

**Cause.** It is a fault of the lab. That waited for three copies, and for every `status` to agree. But an archive counts what has rotted as held until its scrub comes to it, and the
other four had copies enough. So nothing waited for the scrub, which had only the time that the lab's other checks happened to take.

The workload did not fail again in 60 runs. With its rot moved to the end, it failed in the same way in 12 of 24. To look for rot that is never mended, 276 runs were watched, with the rot at
eleven different times. In each, all of it was mended, at worst in 8.5 s. Most of that is the wait for uploads to end. The one failed run's folders were gone, so its cause is inferred.

**Fix.** The lab waits until each archive's disk has again what rotted on it, if another archive has that. If that stands still for the run's usual patience, the disks are compared as before,
and the run fails. The workload and the checker are unchanged.

**Test.** `rot_at_the_very_end_of_a_run_is_found_and_mended` failed in 17 of 22 runs without the wait, and in none of 24 with it. Nor did the workload with late rot, in 12.

**Cost.** None to a node. A run now allows a repair 60 s of standstill, as it does every other wait, where it allowed a few seconds by chance.

**Checked.** Somebody other than its author read the change. Rot that is never mended still fails the run.
