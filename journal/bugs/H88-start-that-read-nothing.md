# H88: after a start that could read nothing of its outbox, a conflict never ended

**How it showed.** A tester of the core found it, with the program of [H87](H87-old-file-of-eras.md). Every read of a gateway's outbox failed as it started. Later versions of the names that it had saved before then warned of another disk.
For what it had yet to send, saving the name again did not help.

**Cause.** That start forgot its trail, so its lives named nothing before them. No archive shows a disk its own run, so it never heard of those objects again.

**Fix.** A disk hears of each of its own batches whose life its trail has forgotten: the last that it has a copy of, at a start, and the others as they are replicated (`note_landed`).

**Test.** `what_was_saved_before_a_start_that_read_nothing_is_no_conflict_once_it_is_saved_again` warned without the fix.

**Cost.** One more capsule, after such a start.

**Still open,** with a script. What such a start saves cannot name what was unsent and unreadable just then. A name that is among both warns, until it is saved again after a sync. The tester's own history ends so.
A capsule is fixed when it is first used, and that start has read nothing to name. Positions prove nothing, since an image that could read nothing skips the same ones, and its original may have saved the name later.
Only a new kind of signed statement, made once the disk has read both, could order them.

Two other ways were weighed, and neither was built. A copy of the trail outside the outbox would cost each save a second page, and helps only on a card that fails every read of one folder and none of the next.
Refusing to save until the trail can be read would give up readings to avoid a warning.
