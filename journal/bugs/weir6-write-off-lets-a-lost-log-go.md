# weir6: a `write-off` let `watch-delete` delete the only copy of a log

**How it showed.** A model that attacked the fixes of [K9](K9-write-that-all-forgot.md) and [loss10](loss10-deleted-though-lost.md) had every archive lose the middle of a live log. After the `write-off` that `sync` advised, the gateway deleted the log once it was finished.

**Cause.** A write-off took the lost positions out of the ledger, and whatever is released and not in the ledger counts as confirmed. The watcher asks only when a file is finished.

**Fix.** The ledger keeps one stretch of each log for all that was written off, and `Confirmed` goes on calling that lost.

**What stays.** Without `watch-delete`, such a log is not saved again by itself. Its reads exit with 3, and the operator has to put a copy under another name.

**Test.** Its script.
