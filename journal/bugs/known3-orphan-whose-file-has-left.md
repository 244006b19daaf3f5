# known3: `sync` confirmed an orphan whose file had left the folder

**Found by** a model that replayed the known issues.

**How it showed.** A watched file was saved as a delta and then deleted. Its base was lost or retracted, and four syncs exited 0.

**Cause.** `sync` left watched files to the watcher, which forgot a file as it went.

**Fix.** A lost base is now found from [the ledger](../safe-deltas.md), whatever became of the file. For a retracted one, the file leaves a stub with no name until a `sync` has answered for it. One `sync` exits 3.

**Test.** `every_sync_fails_for_an_orphan_whose_file_has_left_the_folder`.
