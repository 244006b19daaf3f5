# left26: a watched log that every archive lost is not saved again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [weir6](bug-weir6-write-off-lets-a-lost-log-go.md).

**How it showed.** After `write-off` the log still could not be read, though the logger had all of it.

**Cause.** The watcher asks whether a file is confirmed only before it deletes one.

**Fix after a `write-off`.** A cursor keeps, for each log, the stretch in which its replicated parts lie. A `write-off` on the gateway has each file saved again that is still there, and whose stretch meets what was written off. It is done again at each start, so a kill forgets nothing.

Keeping those positions among the unsent ones, as `watch-delete` does, needed no new field. But a log that once had a part in a slow log would then have its later rows follow it there.

**Cost.** Some twenty bytes of a cursor, which are the first hint that it gives up. A file whose parts only surround the loss is sent again too.

**Not fixed.** Until somebody runs `write-off` on the gateway, the logger may drop those rows. And that command does not cover a loss of which the archives still have a trace, as when every copy rots.
Acting on a welcome at once would let one archive that lies have a whole folder sent again at each visit. It would need a bound, such as once for each file.

**Tests.** Its script in `testing/known/settled` has the `write-off`. The one in `bugs` is expected to fail.
