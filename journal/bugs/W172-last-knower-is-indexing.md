# W172: while the last archive that knew of a file rebuilt its index, reads said "not found"

**How it showed.** A tester who attacked the fix of [W155](W155-last-archive-that-knows-is-stopped.md) found it, on real processes. That archive had 800 MB of other data, and was started with no index.
While it was stopped, `get` exited 3. While it was indexing, five reads of five said "not found". With its index left in place they exited 3.

**Cause.** An archive that is indexing answers a roll call, but does not know what it lacks. A read heeded what the others passed on in its name only if it did not answer at all.

**Fix.** A read heeds that while it is indexing too, as the other archives already keep it then.

**Test.** `what_an_archive_has_told_others_that_it_lacks_counts_while_it_is_indexing`, in `roll_call.rs`. The case on real processes is too large for the suite: with 220 MB, the archive had finished indexing before it answered.

**Cost.** None.

**Attacked.** Another tester ran the first script again on real processes. All five reads exited 3 while the archive was catching up. No variant was tried.
