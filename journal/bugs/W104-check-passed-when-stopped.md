# W104: `status --check` passed with no node running

**How it showed.** A tester of the commands ran it just as a `get --follow` took the stand-in online. It said `ready` and exited 0, in 8 runs of 20.

**Cause.** Only the first answer was marked as `stopped`. While that was unsure the command asked again, and took the next as it came.

**Fix.** Only a running node is asked again, and the last answer is the one that is marked (`commands/status.rs`).

**Test.** `a_check_finds_a_node_stopped_though_another_command_has_taken_its_stand_in_online` found no `stopped` without the fix.

**Cost.** None.

**Attacked.** Its script found all well, in one run. Nothing else was tried.
