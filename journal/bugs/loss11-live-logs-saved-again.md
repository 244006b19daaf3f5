# loss11: unrelated rot had `watch-delete` save live logs again

**How it showed.** A model that attacked the first fixes rotted one unsent object. Each live log was saved again whole, which brought retracted rows back as a conflict.

**Cause.** One field of a cursor meant both "may be unsent" and "is not confirmed". Nobody asks to confirm a live log, so all its rows passed for unsent for ever.

**Fix.** A flag says that three archives have had a cursor's positions. Rot in the outbox suspects only the cursors without it, as it does where nothing is deleted. See also [loss10](loss10-deleted-though-lost.md).

**Test.** Its script.
