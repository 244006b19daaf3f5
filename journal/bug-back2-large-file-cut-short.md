# back2: a rescue writes nothing of a large file that is cut short

**Found by** a model that attacked the first fixes, as a lead. The bug is open.

**Cause.** The tree of hashes lies behind the ciphertext, so it is the first thing to go. Without it, no piece can be checked against the object's id.

**What could be done.** Each chunk has a tag of its own, which would show rot. But whoever has the object's key can forge a tag, so such a piece would need a name that says so. Another folder's copy of the tree would give a full check.
