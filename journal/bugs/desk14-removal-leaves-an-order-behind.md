# desk14: a sync that brought a removal left an order behind

**Who found it.** A model that attacked the first fixes.

**How it showed.** `sync` sometimes exited 0 without an order that three archives had.

**Cause.** No order is taken under an embargo, so `sync` did not wait under any. But one embargo lasts only while a removal is being written to the card.

**Fix.** `sync` waits through that one. If the write fails, another embargo takes its place, so it does not hang.

**Cost.** That one write.

**Test.** `desk14` in `testing/known/settled`, which tries 30 times. Without the fix, 9 of those left the order behind.
