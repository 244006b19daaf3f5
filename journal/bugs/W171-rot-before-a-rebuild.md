# W171: batches that rotted under a listing were left out of it in silence

**How it showed.** A tester who attacked the fixes of [W144](W144-budget-under-a-read.md) and [W156](W156-another-read-hides-a-rebuild.md) found it, on real processes. While `ls` was under way on a laptop with `--keep own`,
`verify` dropped some batches that had rotted. A `put` that was over the disk budget then had the catalog rebuilt. `ls` gave 17,851 of 20,000 names, and exited 0 with no warning. It showed in three runs of three, and not without the rot.

**Cause.** After a rebuild a read looked only for batches that were sealed, or that the rebuild itself had found rotten. One that the store had dropped before was neither.

**Fix.** A read notes how many batches the store had lost when its check began. If that has grown by the time it meets a rebuild, it exits 3. The next read fetches them again.

**Test.** `batches_that_rot_away_before_a_rebuild_take_no_name_from_a_listing_in_silence` got a short listing without the fix.

**Cost.** Such a read exits 3 even if the batches were another station's, or are back already.

**Attacked.** Another tester ran the first script again on real processes, once, and it passed. No variant was tried.
