# K64: A card that dropped out raised no alert

It was a recorded limit, which a model replayed. There was no alert for a bind mount, or for a card that the gateway had never seen mounted.

**Cause.** A mount was known by its device's number, which a bind mount shares.

**Fix.** The kernel's list of mounts is asked too. A watched folder that was bound, and is now empty and not bound, is gone. **A card that was never seen is still open:** its mount point looks just like a new logger's empty folder. So is a bind mount below the watched folder.

**Cost.** One more read of that list at each look.

**Test.** The first case of the bug's script.
