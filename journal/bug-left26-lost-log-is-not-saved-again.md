# left26: a watched log that every archive lost is not saved again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [weir6](bug-weir6-write-off-lets-a-lost-log-go.md).

**How it showed.** After `write-off` the log still could not be read, though the logger had all of it.

**Cause.** The watcher asks whether a file is confirmed only before it deletes one.

**Fix after a `write-off`.** A cursor keeps, for each log, the stretch in which its replicated parts lie. A `write-off` on the gateway has each file saved again that is still there, and whose stretch meets what was written off. It is done again at each start, so a kill forgets nothing.

Keeping those positions among the unsent ones, as `watch-delete` does, needed no new field. But a log that once had a part in a slow log would then have its later rows follow it there.

**Cost.** Some twenty bytes of a cursor, which are the first hint that it gives up. A file whose parts only surround the loss is sent again too.

**Fix with no `write-off`.** The files are now saved again as soon as a welcome calls a stretch gone or forgotten, and mending has failed (`publisher/owed/resaving.rs`). That covers rot in every copy too.
One archive that lies could then have a whole folder sent at each visit, so it needs a bound.

| Bound | |
|---|---|
| Once for each start | A solar station starts daily, and would send its folder daily. |
| Only the first word, until a `write-off` | A scrub finds rot piece by piece, and all but the first piece would wait. |
| A bit in each cursor | A log that lives for years could be mended once only. |
| **Only what was saved before the first word, until a `write-off`** | Chosen. It is one position for each log. A file that is saved again lies beyond it, so a liar costs each file once. |

**Cost of that.** An optional field of the ledger. A gateway whose archives already report an old loss sends the files that surround it once, after its upgrade.

**Not fixed.** A second loss, of something saved after the first was told, still waits for a `write-off`. To tell it from a lie, the gateway would need the signed word of several archives.

**Tests.** Three scripts in `testing/known/settled`. The one in `bugs` has the second loss, and is expected to fail.
