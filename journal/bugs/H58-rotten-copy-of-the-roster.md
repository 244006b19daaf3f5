# H58: a rotten copy of the roster stopped a start

**How it showed.** One bit flipped in `identity/roster`. Every command blamed `machine.key`, and advised an empty folder, which would have lost the backlog. A tester who played the operator found it.

**Cause.** A damaged roster gives up the records before the damage. That passed for an intact copy, which did not admit this machine.

**Fix.** A copy that has bytes left over is completed from the store's, and written again (`node/roster_copy.rs`). The key is blamed only if the copy is whole.

**Test.** `a_rotten_copy_of_the_roster_keeps_no_backlog_from_being_sent` spoils it at eight places, and failed without the fix.

**Cost.** Such a start has both files in memory for a moment.

**Attacked.** The copy was flipped, cut or zeroed at 87 random places, on a gateway, two laptops and an archive. Each started with the whole roster, and wrote the copy again.
