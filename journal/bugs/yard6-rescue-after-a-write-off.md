# yard6: `recover read` called every archive incomplete after a write-off

**Found by** a model that tested the operator's tools.

**How it showed.** A removed gateway had a file unsent. After `write-off`, `get -r` exited 0, and every rescue exited 3.

**Cause.** The rescue did not ask whether an abandoned backlog was written off.

**Fix.** It does, and only warns.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
