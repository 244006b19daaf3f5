# W127: empty lists from different times made an archive whole

**How it showed.** A tester suspected it from reading, and the simulator showed it. An emptied archive heard a second while that was empty too, and was then cut off. The second refilled from the third, which then lost its disk.
The first heard that one, and was whole with nothing, though no more than two had lost the object at any time.

**Cause.** Lists from all the others were proof, however long apart they were given.

**Fix.** When an archive first says that it is partial, or says so on a new connection, the partial lists of the others stop counting, and are asked for again (`wholeness/sources.rs`). Lists of archives that hold all they signed for still count.

**Test.** The simulator's `empty_lists_from_different_times_are_no_proof_of_being_whole` saw it whole without the fix.

**Cost.** Archives that start together need a further round trip. An archive that has started waits again for any partial one that it had heard and has since lost.
