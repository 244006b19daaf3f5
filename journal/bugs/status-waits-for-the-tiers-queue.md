# `status` waited for a stalled disk on an archive with a cold store

**How it showed.** In [seed 47002](../runs-of-the-checks.md#the-last-check-with-the-newer-features), `status` took 5.3 s, and answered as a stall of the disk ended. That broke P113.

**Cause.** `status` takes the lock of the tier's queue, to see whether a file is stuck. That lock was held while any local file was created, renamed, linked or removed, so that the mover would not remove a file's successor.
The record has no stack, so this is a cause that fits it, and was not seen in that run.

**Fix.** A second lock, `naming`, orders those changes, and the queue's is never held across the disk. The mover checks that its file is still the one at that path, and removes it, under `naming`.
A replacement withdraws the path from the queue before it lets go of `naming`. If the mover picks the path in between, the withdrawal clears its claim, and the file stays.

**A false lead.** The bucket was down too, but the wait needs no outage. The start of an outage was logged under two other locks that `status` takes, and is now logged outside them. No test shows a wait there.

**Tests.** Both in `crates/tier/tests/tier/stalls.rs` hold the disk until `status` has answered, and failed without the fix.
