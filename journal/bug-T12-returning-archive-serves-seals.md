# T12: an archive that has missed a removal serves the removed laptop

**How it showed.** An archive was off while a laptop was removed and the old seals were erased. Until it had reached another archive, it
gave that laptop its seals.

**Cause.** It waits for a fresh roster before it serves gateways, but not before it serves laptops.

**Fix.** None stands. Answering questions for capsules and rewraps with *behind* until the roster is fresh stopped the thief, and was
undone: it also stopped every read from the last archive of three, once that had restarted.

**Test.** With that fix, the four tests of `copies/signers.rs` failed, which read an object from each of its signers alone.

**Cost.** None.

**Still open.** All of it. An archive that has restarted, hears no other, and is asked by a laptop that its roster has as a member, has the
same evidence whether the others are dead or have removed that laptop. To refuse in one case is to refuse in the other, until an admin has
removed the dead.
