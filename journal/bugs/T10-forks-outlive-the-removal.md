# T10: a removed gateway's forks kept out its trusted history, and kept digests apart

**How it showed.** A thief signed 62 rivals of each honest batch. After its removal, a new archive held 1 of the 16 trusted batches, and the
archives' digests never met.

**Cause.** The bound on forks took no notice of trust, and digests covered whichever forks each node had taken.

**Fix.** No bound declines a batch that a record names, or that a trusted batch which is here leads back to. Once a machine that is out has
forked up to a bound, a node fetches only its trusted runs, from their tips backwards, and its digest has only those.

**Test.** `a_removed_gateways_forks_keep_out_no_trusted_batch_and_keep_no_digests_apart`. Without the fix, the trusted batch was declined.

**Cost.** Such a machine's suspect batches spread no further until they are vouched for. Its part of the digest differs from an earlier
version's.

Nodes still count different numbers of its suspect objects. That is the bound on forks at work, and no read by name depends on them.

**Attacked.** Every archive was killed right after the removal. The digests still met, and a new archive and a new laptop had every trusted batch.
