# K12: `sync` exited 0 with rows unsent

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** With the node stopped, a folder missing or a file unreadable, `sync` printed a remark and exited 0.

**Cause.** That was chosen, to spare the radio of a script that tries again.

**Fix.** It [exits 3](../confirming.md#what-sync-says), once it has sent the rest.

**Test.** `a_sync_with_the_node_stopped_says_that_it_has_not_looked_and_saves_no_ignored_file`, and the others of `answers/looks.rs`.

## Later

**Cause.** One case was left. On tmpfs, a store through a mapping moves no time, and such a file was compared only now and then.

**Fix.** A `sync` has each file compared whole that is on tmpfs or ramfs, or that has not been compared since it came to rest.

**Test.** Its script in `testing/known/settled`, which failed before.

**Cost.** Each `sync` reads those files once.
