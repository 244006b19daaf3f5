# K68: `put --wait` said nothing of earlier files that were held back

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** It exited 0 in silence, while an earlier video had no other copy.

**Cause.** It passes over the logs that may not use the link, or one video would hold up every later wait.

**Fix.** It says how many earlier objects still wait. Its exit code speaks of its own files, and that of `sync` speaks of the card.

**Test.** `the_only_copy_of_a_file_that_is_held_back_fails_a_sync_and_is_counted_by_a_put_that_waits`.
