# W185: an S3 upload that its client had given up overtook the next one of the same key

**How it showed.** A tester of clients found two ways. In both, `get` gave the upload that had been given up, for good and with no warning.

- A client timed out on `CompleteMultipartUpload`, did not abort, and put the key again. That took no fault on any node, and showed four times in four.
- A gateway was paused. A `PutObject` timed out, and its client hung up and sent another. Once the gateway went on, the first was the latest in 16 of 240 tries.

**Cause.** Versions are in the order in which they are queued for the disk, as in [W133](W133-killed-put-overtakes-the-next.md). A join outlives its connection, and nothing ordered it against later writes.
And a small body could be queued before `hyper` had noticed that its connection was closed.

**Fix.** A `PutObject` or a copy is queued only if its client is still there. The kernel is asked that, under the queue's lock. A join still outlives its client, unless its name is written meanwhile, by S3, `put` or the watcher (`Saver::tally`).
It then saves nothing, and the upload stays open, so a retry completes it.

To have later writes wait for the join was the other way. But after a pause the later write can be read first, when there is no join yet to wait for.

**Test.** `a_completion_that_was_given_up_does_not_pass_a_later_write` and `a_put_that_was_given_up_does_not_pass_the_next` fail without the fix. The tester's two scripts now find all well.

**Cost.** Two more system calls for each upload. A join that is overtaken is made again if its client retries. So a client that never waits for its answer cannot complete an upload whose name is written during every join.

**What it cannot know.** A client whose hanging up has not reached the node, as behind a proxy that keeps its own connection open, counts as still there. The check was run only on Linux.

**Attacked.** A tester sent 160 pairs of an abandoned upload and a later one to a paused gateway. None of the later ones was overtaken, against 46 before the fix. boto3's retries saved exactly one version.
A client that half-closes its connection at once now sometimes gets a 500. Every upload that got 200 was saved, and none that got 500 was.
