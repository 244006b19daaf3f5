# crest1: the mesh collapses, and stays so

**Who found it.** The model tester `crest`, at `2e17df333`, with 120 archives and 10,000 gateways on 48 hosts. The model tester `brink` showed it on one machine, and found the loop.

**How it showed.** When all gateways returned at once, the archives dropped and redialled each other 650 times a second. The drain nearly stopped, and reads hung (P6, P19, P20, P113). Three minutes after the load had been cut off, most archives still heard few others. To freeze half of the archives for a while did it too, with no writes at all.

**Cause.** When many archives look dark, nearly every producer is short of copies. Housekeeping then counted, reviewed and searched all of them in every round, under the engine's lock. That made heartbeats late, so the archives went on looking dark.

**Fix.** Those chores go in slices, and get [a share of the time](../a-share-of-time-for-chores.md). That page has the figures, and what else was tried.

**Cost.** On an overloaded archive, a count of copies and a repair begin later, by up to five times what the count takes. `status` may wait two seconds, and then says `unsure`. Dark archives are reported as soon as before, since that takes no census. An archive's `sync` no longer saves the other archives' runs, which it still does each minute and as it stops.

**Not confirmed at full size.** The script was played with 36 archives and 4,000 producers, at which `2e17df333` collapses too.

**Tests.** `testing/known/settled/crest1_mesh_collapses_and_stays_so.py`, which is heavy. `slow_archives_hear_each_other_again_after_half_of_them_were_frozen` in `testing/sim/src/overload.rs`. The tests in `follower/tests/overload.rs` and `holder/tests/overload.rs`.

**Why it is still open.** The storm of 10,000 gateways that first showed it has not been played again, and no tester has played the script.
