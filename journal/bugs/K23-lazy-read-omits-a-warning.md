# K23: a lazy read omits a warning of unproved order

**Found by** the model that wrote lazy reads, and reproduced on real processes. It is [mended](../what-a-read-may-skip.md), in another way than those below.

**Cause, from reading the code.** `is_before` in `excerpt/needs.rs` takes all of an era with lesser ordinals for earlier. The whole catalog asks for a chain of lives, which a rotten note in the outbox breaks within one era.

**What could be done.** To see the break, a lazy read would have to fetch every life that it skips. It is cheaper for the gateway to begin a new era when it has lost that note, since a lazy read already asks for proof between eras.

A later look found that a new era would not be enough. A backlog from before the rot is signed in the new era too, so the break can still lie within one. It was not built.
