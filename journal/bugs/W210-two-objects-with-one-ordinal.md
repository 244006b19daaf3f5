# W210: an object was listed twice after a power cut

**How it showed.** In one run of the lab's `region`, all six laptops listed one id twice. The folders were not kept. All that we knew was that gateways had cut the same positions into other batches after the cut, and that they used two logs.

**Wrong guesses.** We suspected shifts, a save that the lab had retried, and `land_what_is_stored`. A retried save has another id, no card was put back, and that function was written after the run.

**How it was found.** We asked what the catalog needs in order to keep two rows of one object apart. Twins of two eras are joined, and so are twins with one key. That left one era and two ordinals.
A batch states only its first ordinal, so an object's can depend on the cut only if the outbox's ordinals do not follow its links.

**Cause.** Objects that share an fsync are written outbox by outbox, and each write set the count to just after its own last object. In the group *small, bulky, small* the bulky one is written last, so the next save got the third object's ordinal again.
Cut with its neighbour it had the next ordinal, and cut alone it had its own.

**Fix.** The count only grows, except when held rows are replaced. A cut also ends wherever ordinals do not follow, which covers what an earlier build left in an outbox.

**Test.** `objects_that_share_an_fsync_get_their_own_ordinals_however_their_priorities_are_mixed` got 0, 1, 2, 3, 3, 4 without the fix. The older test of mixed groups used *bulky, small, bulky, small*, in which the outbox that is written last also has the last object.

**Limits.** This fits all that was noted of that run, but we cannot prove that it was the same fault. Such twins that are published already stay listed twice by `ls --objects`. Only builds between two releases could make them.
