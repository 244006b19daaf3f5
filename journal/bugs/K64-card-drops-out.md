# K64: A card that dropped out raised no alert

It was a recorded limit, which a model replayed. There was no alert for a bind mount, or for a card that the gateway had never seen mounted.

**Cause.** A mount was known by its device's number, which a bind mount shares.

**Fix.** The kernel's list of mounts is asked too. A watched folder that was bound, and is now empty and not bound, is gone. **A card that was never seen is still open:** its mount point looks just like a new logger's empty folder. So is a bind mount below the watched folder.

**Cost.** One more read of that list at each look.

**Test.** The first case of the bug's script.

## Later

**Fix.** An empty mount point is an alert if `/etc/fstab` has a card for it, without `noauto`, or if a folder was once bound there, below any watched folder.

**What is left has no fix.** If a card is mounted by hand or by a script, and no look has seen it, nothing that the gateway reads differs from a new logger's empty folder. An alert for every empty folder would be false for each new station, and for each with `watch-delete`. Units of systemd could be read as `/etc/fstab` is, and are not.

**Test.** One script in each folder.

**Cost.** Two more small files are read at each look, and the kernel's list once more.

**A second reader** tried to break this proof, and could not. Any cure needs the operator to declare the card, and `/etc/fstab` is such a declaration. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** A logger's card that is not in `/etc/fstab`, and was never seen mounted, raises no alert when it is missing.
