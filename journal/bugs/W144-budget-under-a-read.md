# W144: a laptop's disk budget took batches from under a read

**How it showed.** A tester of the core found it, with no fault. On a laptop with `--keep own` and a `--disk-budget`, a large `put` ran beside a read. `ls` gave 8,192 of 20,000 names, and exited 0 with no warning.
A `get` said that a replicated name was not found. If a station's batches alone were over the budget, every read of it exited 3, since the fetch dropped what it had just fetched.

**Cause.** The budget dropped whole segments, with the batches that the read's check had listed. The catalog was made again without them, and the read went on there.

**Fix.** On a laptop the budget takes only bodies. Every batch stays listed, as those of pinned stations did since [W19](W19-pin-and-budget.md). The list of spared producers is gone.

**Test.** `a_disk_budget_takes_no_name_from_under_a_listing` got a short listing without the fix. The tester's script finds all well.

**Cost.** The lists of what a laptop has read or saved can take it over its budget. Its catalog, which has a row for each of those objects, was never within that. `data/files/spared` is no longer used.

**Attacked.** The tester's script found all well. With lists of 60,000 names and a budget of 2 MB, 25 saves each left a listing whole, the store stayed under 7 MB, and a pinned name read with no link. Each save that was larger than the budget had the catalog rebuilt.
Rot that the rebuild met made `ls` exit 3. Rot that `verify` had met before it did not: [W171](W171-rot-before-a-rebuild.md).
