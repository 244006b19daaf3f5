# H07: an upgraded gateway with a full card never started

**How it showed.** The new release could not rewrite `profile.json`, so the backlog that would have made room was never sent.

**Cause.** The first start needs a few blocks, and nothing made way for them.

**Fix.** A start that fails for want of room deletes the index, which can be made again, in memory if need be, and tries once
more. The store then drops spare copies (L09) before the outbox is opened.

**Test.** `a_gateway_that_is_upgraded_on_a_full_card_sends_its_backlog`: `sync` failed with "No space left on device".

**Cost.** The index is rebuilt.

A machine with no `data` at all, on a disk with no block for a folder, does not start, and says that the disk is full. That is no bug: it has nothing to send, and could save nothing.

**Attacked.** A gateway of 313f794 was killed with a backlog and a watched file, its card was filled to the last block, and it was killed
again after its first start with no link. All arrived, with the rows that were written meanwhile.
