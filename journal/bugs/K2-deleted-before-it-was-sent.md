# K2: `watch-delete` deleted files that no archive had

It was a recorded limit, and a model that replayed those found it. With no link the file was deleted, and one flipped bit then lost 3,000 rows.

**Cause.** That was the design: a save that had been read back was enough.

**Fix.** Where files are deleted, a cursor keeps its positions until `Confirmed` covers them, and a file goes only when it has none left (`tracker/proof.rs`). If they are lost or orphaned, the file is saved again. `watch-delete-unsent` gives the old behaviour.

**Cost.** Plaintext stays on the card through an outage, and the gateway asks the archives one more question when a file is finished.

**Test.** `a_file_is_deleted_only_once_it_is_announced` in `answers/watching.rs`, `finished_files_that_are_not_confirmed…` in `watch/tests/crowds.rs`, and the bug's script.
