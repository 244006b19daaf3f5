# user14: A log that nobody read stopped all saving

A model that tested as a user found it. With a full pipe, the next line that was logged blocked the watcher for good.

**Cause.** Lines are written in the thread that logs them.

**Fix.** The writer waits two seconds at most for room, and then drops lines until there is some. A queue with a thread of its own would lose the last lines before a kill.

**Cost.** One `poll` for each line.

**Test.** The bug's script.
