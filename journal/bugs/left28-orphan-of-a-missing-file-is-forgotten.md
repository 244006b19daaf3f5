# left28: an orphan whose file was leaving the folder was told of only once

**Who found it.** A model that was fixing left26, when `every_sync_fails_for_an_orphan_whose_file_has_left_the_folder` failed once.

**How it showed.** The second `sync` exited with 0, beside a delta that nobody could read.

**Cause.** Reading the code showed two ways, and we do not know which that run took. The watcher needs two looks to know that a file has gone. If the loss was heard between them, the memo was dropped for the file to be saved again, which it never was.
And a start took all that had left the outbox to have been answered for by a `sync`, so a file that was found gone only then left no stub.

**Fix.** A missing file keeps its memo until it is back or gone. An orphan always leaves a stub, and so does any delta that no `sync` of this process has answered for.

**Cost.** Up to 256 more stubs, until the next `sync`.

**Test.** `every_sync_fails_for_an_orphan_whose_file_went_while_the_node_was_stopped`.
