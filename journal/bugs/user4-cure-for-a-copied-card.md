# user4: the cure for a copied card deleted held-back files

**Found by** a model that followed the handbook as an operator.

**How it showed.** The cure says to delete the folder once `sync` has succeeded. It did so beside the only copy of each video.

**Cause.** `sync` took holding back for what the operator had asked.

**Fix.** `sync` [exits 3](../confirming.md#what-sync-says) while anything is held back, and the cure names `export`. Stations that always hold files back need `--allow-held-back` in their scripts.

**Test.** `the_only_copy_of_a_file_that_is_held_back_fails_a_sync_and_is_counted_by_a_put_that_waits`.
