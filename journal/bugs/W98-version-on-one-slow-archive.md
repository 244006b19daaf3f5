# W98: a version that only one slow archive has is missed with no warning

**How it showed.** A tester who checked a record of clients' requests found it. A new version had reached one of three archives, and a laptop had read it. That archive stalled, and another laptop's `get` gave the old version in silence.
The version was not replicated. But P31 speaks of what "has reached the archives", and a dark archive would have drawn a warning.

**Cause.** A roll call does without the last archive once all the others have answered, and `Roll::doubt` counts those that are dark, but not those that are late.

**Fix.** An archive that a roll call does without counts as dark, so the read names it. And it is waited for first: for as long again as the others took, and 3 s, where it had 100 ms.
One that lets that run out gets only the 100 ms for the next 30 s, so a frozen or hostile archive does not slow every read. So does any under `--stale`, which waits for 2 s in all.

**Test.** `a_read_that_does_without_one_frozen_archive_says_so` had no warning without the fix.

**Cost.** With one archive frozen, or its dials hanging, a laptop that is not running takes 3 s longer for each read. One that is running does so once in 30 s, until it counts that archive as dark.

**Attacked.** A tester reran the first script, which did not show the bug. Reads through a rolling upgrade with no dark archive had no warning.
