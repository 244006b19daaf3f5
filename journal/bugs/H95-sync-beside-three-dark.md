# H95: with three archives dark, `sync` on a healthy one does not end

**How it showed.** A tester who checked the promises found it, on real processes. Three of nine archives were dead, and `sync` on one that had everything waited until its timeout. P26 says that catching up never deadlocks.

**Cause.** The fix of [W38](W38-sync-on-the-small-side.md). An archive's `sync` hears all but two of the others.

**No fix is possible** without reopening W38. Three that are dead look like three that are cut off and have replicated a write among themselves. P4 forbids success in the second case, and the handbook retires archives on the strength of it.

**Meanwhile** the archive stores, signs and serves as ever. The `sync` ends once one of the three is back or removed.

**Test.** Its script in `testing/known`.

**Ended** by [announcements](../announcements.md). An archive's `sync` now makes a certain read, and then fetches what is announced. It waits for the dark only if they alone hold some of that.
