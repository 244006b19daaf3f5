# left26: a watched log that every archive lost is not saved again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [weir6](weir6-write-off-lets-a-lost-log-go.md).

**How it showed.** After `write-off` the log still could not be read, though the logger had all of it.

**Cause.** The watcher asks whether a file is confirmed only before it deletes one.

**Fix after a `write-off`.** A cursor keeps, for each log, the stretch in which its replicated parts lie. A `write-off` on the gateway has each file saved again that is still there, and whose stretch meets what was written off. It is done again at each start, so a kill forgets nothing.

Keeping those positions among the unsent ones, as `watch-delete` does, needed no new field. But a log that once had a part in a slow log would then have its later rows follow it there.

**Cost.** Some twenty bytes of a cursor, which are the first hint that it gives up. A file whose parts only surround the loss is sent again too.

**Fix with no `write-off`.** At first, files were saved again on one archive's word. To bound what a liar could cost, that was done only for the first loss, and never once anything was retracted.
They are now saved again whenever [the one question](../asking-what-is-lost.md) brings three archives' proof, and only then. So the bounds are gone, and so is the `write-off`.

**A failure under load.** One script once failed on a busy machine. At a load of 145 it failed 6 times of 8, and each time the file came just after its `sync --timeout 20s` had ended: packing 5 MB took longer than that. We found no race. The scripts now wait for a `sync` with no timeout.

**Tests.** Four scripts in `testing/known/settled`.
