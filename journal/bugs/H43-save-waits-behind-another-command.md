# H43: with no node running, a save waits behind a command that waits for the archives

**How it showed.** `sync` waited for dark archives. A `put` waited a minute for the folder, and failed. In W15, a `put` failed because the `get` that had lent it a node went after a minute.

**Cause.** The node was inside the first command. Others could use it only in two special cases, and only for as long as that command's process stayed.

**Fix.** The first command forks a process for the node, and every command, that one too, *holds* it through a socket (`local/lease.rs`, `host.rs`). It shuts down when the last lets go, and that command
waits for it, so the folder is free when all have ended. If the last is killed, it ends at once, as the node inside that command did. So it does if the first is killed while it is being opened. The lending, the special case for `get --follow` and both
timeouts of a minute are gone. `run` waits for the stand-in, and `status` calls it stopped even if another command has taken it online.

A fork, and not a new program, since it needs the keys that a passphrase has unlocked. Letting the first command serve the others was not enough: its own end would wait for theirs, and so for the network.

**Test.** `a_save_does_not_wait_behind_a_sync_that_waits_for_dark_archives` and `a_command_neither_waits_for_nor_fails_with_one_that_had_the_folder_first`. On the program without the fix, the first's `put` failed after a minute, and the second failed too.

**Cost.** One fork and one more connection for each command that finds no node. Two new calls on the local socket, and `run/stand-in/`. A `run` waits without limit for commands, and says so.

On a Mac and on Windows there is no fork. The node is shared all the same, but the first command, once it has closed its output, stays until the others have done, and they fail if it is killed.
That path has been run only on Linux.

**Attacked.** Three holes were found, and mended.

- A `run` starved. Beside four loops of overlapping `put`s it did not start until they ended, 40 s later, since each new command joined the stand-in. Now one that
  finds a `run` waiting keeps out for up to three seconds, which is its cost. It joins after that, for those inside may be waiting for it, as in W15. So commands that
  overlap and each take longer than that can still delay a `run` (`a_command_keeps_out_of_a_stand_in_that_a_run_waits_for_but_not_for_ever`).
- The fork outlived a killed command. It had to notice the kill itself, and one time in 80 it wrote to the index after the command had been reaped. A fork that was
  stuck would have kept the folder for good. Now the kernel kills it with its opener, until a second command holds it (`killing_the_only_command_ends_its_node_even_if_that_is_stuck`).
  Like a killed `run`, it leaves its socket behind. A shared fork still ends by itself, and now does so if the last command is killed during the shutdown too.
- Only the fork forbade core dumps, though the command has the unlocked keys as well (`a_command_that_has_opened_a_node_can_dump_no_keys`).

All three tests failed on the program without these. Exit codes and texts were those of 313f794 with a full or read-only disk, a long path, no `/proc`, strace, closed
descriptors, pipes as files, and four signals to the process or its group. 200 saves at once succeeded, and 150 with 128 descriptors. The fork's keys are locked in RAM.
Pausing a command does not pause its node, which others may be using.

**Attacked again.** For 25 s, two loops of `put` shared a folder with two loops of commands that were killed at random moments, 586 in all, and with a `run` that was killed as it began. All 261 saves succeeded and were listed.
With core dumps forbidden, a user who is not root could still use `/dev/stdout` and `/dev/fd`. Nothing broke.
