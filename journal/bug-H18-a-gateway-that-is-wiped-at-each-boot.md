# H18: a gateway that is wiped at each boot is refused for good

**How it showed.** From its 2,049th boot with an empty `data`, archives refused all that it saved, and the handbook's cure too.

**Cause.** Each new outbox starts at a random position, and so adds a run. A shift could only go a short way forward.

**Fix.** From 1,024 runs on, an archive says so in `Shown`. A gateway that has published nothing from this disk then shifts onto the end of the frontier, in either direction, and adds no run.
That also works for one that has 2,048 already.

**Test.** `an_empty_disk_goes_on_from_the_frontier_once_its_key_has_too_many_runs` finds the batch at its own position without the fix.

**Cost.** `Shown` gains a last field. The shift in `data/files/eras` may be negative.

**Still open.** A gateway that only ever exports, and is wiped in between, hears of no runs and still adds one each time. Its first sync by radio is taken.
