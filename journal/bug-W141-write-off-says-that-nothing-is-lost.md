# W141: `write-off` said that nothing more was lost, as it gave up a replicated file

**This bug is open.**

**How it showed.** A tester who attacked the fix of L27 found it, on real processes. Two holders of a file were emptied, and the third had lost its copy. `write-off` there printed "Nothing more is lost." Reads, which had exited 3, then said "not found".

**Cause,** by reading. The command counts only the change in the census's lost objects, but it also gives up what that archive once held (`census/lost.rs`).

**Fix.** None has been tried.

The same tester saw that while that third archive is stopped, reads say "not found", and `remove` takes it without `--force`. All three holders have then failed, and nobody in reach knows of the file.
