# H18: a gateway that is wiped at each boot is refused for good

**Who found it.** Its first finder is not recorded. A model that listed the recorded limits of `3246982c` found a part still open.

**How it showed.** From its 2,049th boot with an empty `data`, archives refused all that it saved, and the handbook's cure too.

**Cause.** Each new outbox starts at a random position, and so adds a run. A shift could only go a short way forward.

**Fix.** From 1,024 runs on, an archive says so in `Shown`. A gateway that has published nothing from this disk then shifts onto the end of the frontier, in either direction, and adds no run.
That also works for one that has 2,048 already.

**Test.** `an_empty_disk_goes_on_from_the_frontier_once_its_key_has_too_many_runs` finds the batch at its own position without the fix.

**Cost.** `Shown` gains a last field. The shift in `data/files/eras` may be negative.

**Attacked.** The shift was saved, but not the batch that it went on from. So a gateway that restarted between hearing and sending, as with a `sync` and then a `put`, named no batch before its own, added a run, and was refused after all.
That batch is now saved with the shift: `a_restart_after_a_shift_still_goes_on_from_the_frontiers_batch`.

**By courier.** A laptop's file now says when a gateway has too many runs. One that has published nothing then goes on from one of the last 32, chosen at random, since many boots may be shown one file.
It begins a new era, so it can export again what was refused. `an_empty_disk_goes_on_from_an_earlier_run_when_a_couriers_file_says_that_it_has_too_many` finds two runs without the fix.

**A limit.** A gateway that has no memory and imports nothing still adds a run at each boot. No choice of its position helps: a run is a chain of hashes, and a boot knows neither the last batch nor whether there was one.
Any set of such batches may have been imported, so no bounded list of runs can say which. Taking more of them from couriers only moves the bound. Another member would have to chain them in a log of its own, and every
reader, audit and repair would have to look inside that. That was not built.

**How far it reaches today.** One gateway can be wiped or restored about 2,000 times without hearing from the mesh. After that its data is refused, so keep its folder on a disk that survives a boot.
