# H123: a rewrap that a read finds rotten is not fetched again

**This bug is open.**

**How it showed.** A run of the simulator found it: `blindmesh-sim --erasure --replay 4321580` fails with "objects are missing". At 29.9 s a bit flips in archive-1's key log. At 31.7 s archive-3 asks it for the rewrap `f4fde3f7`, and gets nothing.
At 72.6 s archive-1 still lists that rewrap, and it never asks for it. Ten minutes after the rot it says that it holds all 96 objects, with 0 damaged, though the other two archives list the rewrap too. The scan of its disk finds three of gateway-2's objects intact, and their capsule `f8cf3b4e` with neither a reader seal nor a rewrap that opens. That breaks P19. It has not been shown on real processes.

**Cause,** from that story and from reading the code. `Store::read_key` forgets a record that has rotted, and tells only the log. The scrub goes by the index, so it never meets that record, and nothing sends `News::Damaged`.
So `Keys::recount` does not run, and the tree of rewraps keeps the id. The tree's root is then the same as the peers', and nothing is pulled. The old seal had been erased, but the archive's reseal counts as a rewrap, so the batches stay on the held shelf.

A spool rotted in the same instant, and has no part in this: its object was sent again from the start.

**Why it is not fixed.** No fix has been tried. Rot that a read of a key finds should be told as the scrub's is.

**Meanwhile** the other archives have the rewrap. By the code, the reseal still opens the capsule for the members, as does the recovery phrase, and a restart of the archive makes it count its rewraps afresh and pull the one that it lacks. Neither was tried in this run.
