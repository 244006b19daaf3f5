# H69: a gateway's spare copies did not make way for an upload in parts

**How it showed.** A card was full of copies of what was replicated, as it comes to be. It took 70 MB by `PutObject`, but in parts that got "No space left on device". A tester who attacked [H38](H38-many-watched-files.md) found it.

**Cause.** Only an object's own file had the copies dropped. A spool did not.

**Fix.** A spool does so before each write. An upload now waits for a commit without keeping a thread (`node/room.rs`), since many could otherwise leave none for that commit.

**Test.** `copies_of_what_is_replicated_make_way_for_the_parts_of_an_upload` failed without the fix.

**Cost.** One more job for a thread at each write of a spool or a large object. It was not timed.

**Attacked.** A card full of spare copies took eight uploads in parts at once, beside eight empty files. It refused one that was larger than the card, and then took the next. All read back. The script that showed the bug finds all well.
