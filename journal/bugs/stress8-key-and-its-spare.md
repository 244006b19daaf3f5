# stress8: one bad bit in a key stopped every start, though its spare was intact

**Found by** a model that tested limits.

**How it showed.** The node named the spare, and waited for somebody to copy it.

**Cause.** The spare was read only after an error of the disk.

**Fix.** If the two differ, the one that the roster knows is used, and written over the other.

**Test.** `a_key_that_has_rotted_is_mended_from_its_spare`.
