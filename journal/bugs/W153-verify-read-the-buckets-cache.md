# W153: `verify` checked its cache of the bucket

**How it showed.** A tester of the operator's tools found it, on real processes. An object was deleted from the bucket just after a `verify`. Run every five seconds, that went on saying that all was intact.

**Cause.** A fetched block is kept for ten seconds from its last use, and `verify` dropped only the kernel's cache ([W63](W63-verify-read-the-cache.md)).

**Fix.** It drops those blocks too.

**Test.** `verify_looks_at_the_bucket_and_not_at_what_was_lately_read_from_it` failed without the fix.

**Cost.** Up to 64 MiB is fetched again.

**Attacked.** A tester reran the first script, which did not show the bug. One flipped bit in the bucket, just after a `verify`, was found by the next.
