# W170: a laptop's `sync` said "Nothing is wrong" while it lacked a replicated object

**How it showed.** A tester of the core saw a laptop's `sync` exit 0 on one side of a split, with "cannot tell". A developer who followed that up found worse on a laptop that was running. Six archives were split in two, and a gateway
replicated a write on the far side. The laptop's `sync` gave "Nothing is wrong" and "6 of 6 live". The `get` that followed gave the older version, and rightly warned.

**Cause.** `sync` ends with a roll call ([W89](W89-sync-past-holders-it-cannot-dial.md)), and threw away what that had found. It printed the status, which counts an archive as live until its heartbeats are overdue.

**Fix.** If the roll call finds three or more dark, the status that `sync` gives has `unsure`, and its words are "This node cannot tell whether all is well".

**It still exits 0,** as a read does that warns of the same archives. Nobody in reach can know whether the dark ones hold more. The laptop has caught up with three archives, which is what [DESIGN.md](../../docs/DESIGN.md) asks of it,
and all that it saved is replicated. An archive's `sync` waits instead ([H95](H95-sync-beside-three-dark.md)), since others are retired on the strength of it. A laptop with `--keep own` always says that it cannot tell.

**Test.** `a_laptops_sync_says_that_it_cannot_tell_as_soon_as_three_archives_are_dark` failed without the fix.

**Cost.** None.

**Attacked.** A tester ran `sync` with none, two and three of six archives stopped, and after they were back. It said that it could not tell only with three.
