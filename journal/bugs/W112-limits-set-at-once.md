# W112: of several `expect` commands at once, some exited 0 and had no effect

**How it showed.** A tester of the clients found it, on a laptop with no running node. Others of those commands failed with "No such file".

**Cause.** Such commands share one stand-in, but each loaded the stations' file into a monitor of its own, and wrote it back.

**Fix.** They take turns (`commands/monitor.rs`).

**Test.** `limits_that_are_set_at_once_with_no_running_node_all_hold` failed without the fix.

**Cost.** None.

**Attacked.** Its script found all well, in one run. Nothing else was tried.
