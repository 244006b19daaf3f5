# record6: new keepers stop followers, `--arrived-since` and the librarian

**How it showed.** A model that checked a record of clients' requests found it. After larger archives were admitted to a mesh with shares, `tail --follow --all` printed 0 of 80 rows, and `ls --arrived-since` and `librarian update` exited 3, with every archive up.

**Cause.** To skip history, a laptop asks two archives for the head of the batch at some position of a run. An archive can answer only if it has every batch from there to the run's tip. The old keepers had the start, and the new ones the end.

**Fix.** `Remote::fetch_head` is the one place that asks for heads. If no two archives can answer, it steps back and asks again: through an announced piece, which three archives hold, or else through a page of batches, whose hashes need no second witness.

**Other options.** Walking back page by page all the way is simpler, and would fetch the new keepers' whole stretch at each read. Falling back on a whole listing, as plain reads do, would have mended the feed and left the librarian.

**Cost.** In such a mesh each step first asks every archive in vain. A mesh in which two archives have the whole log asks what it did before.

**Test.** The script in `testing/known/settled`, which printed 0 of 80 rows before.
