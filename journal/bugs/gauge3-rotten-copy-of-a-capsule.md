# gauge3: nothing checked the second copy of an outbox's capsule

**Who found it.** A model that tested the newest fixes.

**How it showed.** `verify` passed after a bit had flipped in one copy. A later one in the other lost twelve files.

**Cause.** A read takes the first copy that is intact, and parity leaves both out.

**Fix.** `verify` and the scrub read both, count a damaged one, and write it again from the other (`store/outbox/capsules.rs`). They hold the locks under which seals are erased meanwhile, so none is brought back.

**Cost.** Each such check reads the outbox's logs once more.

**Tests.** Its script, and `a_rotten_copy_of_a_capsule_is_found_and_mended_from_the_other`.
