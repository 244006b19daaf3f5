# H136: commands cannot reach a node whose socket has been deleted

**This bug has ended,** as the end of this page says.

**How it showed.** A tester deleted `run/socket` under a running gateway. A `put` was silent for a minute, and then failed, saying that the node was still starting.
With all of `run` deleted, it said after five seconds that it was waiting for another command, and went on waiting. That breaks P109, and the second case P113 too. Nothing is confirmed that was not saved.

**Cause.** A node makes its socket once. It still holds the folder, so no command can stand in for it. Without `run/lock`, a command cannot tell it from another command, for which it waits without limit.

**Why it is not fixed.** The node would have to look for its socket from time to time, and make that and its lock again. That would put files back in a folder that somebody is deleting or replacing, and race a second `run` for the new lock. It has not been tried.

**Meanwhile** restart the node. Both messages now say so.

**Test.** Its script in `testing/known`, for the first case.

**Attacked.** With `run` deleted, the new advice appears, and a restart cures it.

**Ended.** The node looks for its socket every five seconds, and makes it and its lock again. Exiting would have done under systemd, and would have stopped a node that was started by hand.
