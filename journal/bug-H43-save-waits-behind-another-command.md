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
