# A21: one hostile archive makes every read wait a minute, one after another

**This bug has ended,** as the end of this page says.

**How it showed.** A tester of the core found it, on real processes. An archive named a run that did not exist, never answered when asked for it, and kept its connection busy. Two reads took 61 s and 124 s. Their bytes were right, and they named that archive as dark.

**Cause.** A read waits out the whole query for a run that only one archive claims, under the producer's lock, and remembers nothing for the next read.

**Tried, and undone.** Such an archive was given 10 s, and longer while its bytes were arriving. The script's reads then took 10 s each. But a version whose only holder is honest, and slow to start on it, would have read as the one before,
with a warning, which is [W98](W98-version-on-one-slow-archive.md) again. A lost minute is the lesser harm. No test in the suite showed the change either, since a laptop gives up on that suite's hostile archive after 6 s.

**Meanwhile,** remove the archive that the warning names.

**The fix** came with [announcements](../certain-reads.md): a read by name no longer asks what an archive claims.

**Test.** `an_archive_that_claims_what_it_does_not_have_stops_no_read`, which now wants silence too.
