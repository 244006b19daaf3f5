# W124: a paused `put --wait` printed a line for an object that went with its disk

**How it showed.** A tester of the operator's tools saw it in the code. The command was paused once its object was saved, and its node was wiped and started again. It then printed the line, and exited 0.

**Cause.** The wait is a call of its own, and reaches whichever node runs then. An empty disk has nothing to wait for.

**Fix.** The status has a `start_id`. If that has changed since before the save, the command asks whether the last object is in this node's log, and fails if it is not (`commands/put/mod.rs`).

**Test.** `a_paused_put_prints_no_line_for_what_went_with_its_disk` got the line without the fix. `a_paused_put_prints_its_line_after_a_mere_restart` guards the other side.

**Cost.** After a restart, or when a `run` takes over from the command's stand-in, the node goes through its list once.

**Attacked.** The fix made a new bug. If the object was replicated, and then dropped under `--disk-budget`, a paused `put --wait` failed after a mere restart, and said that the object had gone.
Now a node that has released its position, and no longer lists it, asks its archive for the batch that names it (`Node::has_saved`). `and_also_once_its_object_has_been_dropped_to_make_room` failed without that.
If that archive does not answer, the command still fails. Kills, a wipe, a laptop that keeps only its own, and a `run` that takes over from the stand-in all went well.
