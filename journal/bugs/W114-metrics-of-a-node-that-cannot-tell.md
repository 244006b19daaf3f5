# W114: `/metrics` said that all was well on a node that could not tell

**How it showed.** A tester of the clients found it. A laptop with `--keep own` counts no copies, and its `status` and `/healthz` said so. With one of three archives dead, none of the shipped Prometheus rules fired.

**Cause.** `blindmesh_ready` asked only whether the node had caught up.

**Fix.** It is 0 too while the node cannot tell. If no other is scraped, `BlindmeshNobodyWatching` then fires.

**Test.** `a_laptop_that_counts_no_copies_does_not_tell_prometheus_that_it_is_watching` failed without the fix.

**Cost.** None.

**Attacked.** Its script found all well. Such a laptop still gave `blindmesh_archives_live 3` when one had been dead for 45 s, since that is as of its last sync. `blindmesh_ready` was 0 throughout.
