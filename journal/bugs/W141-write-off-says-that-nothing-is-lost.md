# W141: `write-off` said that nothing more was lost, as it gave up a replicated file

**How it showed.** A tester who attacked the fix of L27 found it, on real processes. Two holders of a file were emptied, and the third had lost its copy. `write-off` there printed "Nothing more is lost." Reads, which had exited 3, then said "not found".

**Cause.** The command counted only the change in the census's lost objects, but it also gave up what that archive once held (`census/lost.rs`).

**Fix.** Those count among `objects.lost` too, for as long as no archive claims them. And a stretch that a live archive has is no longer given up, so a later loss of it is not hidden.

**Test.** `a_write_off_counts_the_file_that_only_its_archive_knew_of` was told "Nothing more is lost." without the fix.

**Cost.** None.

The same tester found [W155](W155-last-archive-that-knows-is-stopped.md).

**Attacked.** The script found all well. After a `write-off` on that archive, reads said "not found" with no warning, as they should.
