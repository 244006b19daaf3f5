# W19: the disk budget deleted what a pin needs

**How it showed.** With `--keep own` and a budget, a pinned file could not be read offline once the laptop had saved enough of its own.

**Cause.** The budget dropped the oldest segment, with the batches that name the pinned objects.

**Fix.** The pins tell the store whose batches to spare. Before a segment is dropped, those are listed again in the newest, without their bodies, and that is made durable. A segment that has nothing else stays. A pin now keeps its own copy of the bytes under `--keep all` too, so that it rests on no body in the store.

Since [W144](W144-budget-under-a-read.md) a laptop spares every batch, and has no file `spared`.

**Test.** `a_disk_budget_is_kept_and_spares_what_a_pin_needs` could not read the file without the fix.

**Cost.** `data/files` gains `spared`. The lists of pinned stations can take a laptop over its budget. Moving them holds the engine's lock. Under `--keep all`, what is also pinned is on the disk twice.

**Attacked.** The laptop also pinned a file of its own, and was killed after each of five saves of 8 MB under a budget of 20. Both pins were read with no link, even after the catalog was deleted.
