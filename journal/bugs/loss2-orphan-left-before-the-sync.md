# loss2: `sync` exited 0 beside an orphan that had left before it began

**Found by** a model that attacked the fixes for deltas.

**How it showed.** A correction to a retracted version was put with no link. The running node sent it as the link returned, and the next `sync` said nothing.

**Cause.** Whatever was replicated when a sync began passed for old news.

**Fix.** A small file lists the deltas that a wait has answered for. It is written once for each wait that confirms a delta which was put.

**Test.** `every_sync_fails_for_an_orphan_that_was_put_and_had_left_before_it_began`.
