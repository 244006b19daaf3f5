# W88: a gateway that keeps all caught up with an archive that had an empty disk

**How it showed.** A tester who attacked [W75](bug-W75-gateway-sync-in-a-cut.md)'s fix found it, on real processes. The archives stopped in the midst of such a gateway's `sync`, and one came back wiped. The `sync` exited 0, with 5 of 40 files.

**Cause.** The gateway aimed afresh at what the next archive claimed, as soon as that had answered a ping. Its welcome was still the one from the session before.

**Fix, in part.** It has not caught up unless the archive of its present session has welcomed it (`engine/goals.rs`).

**Test.** `a_gateway_that_keeps_all_does_not_catch_up_with_an_archive_that_is_back_with_an_empty_disk` failed without the fix. The script that showed the bug now sees `sync` time out.

**Cost.** None that was seen.

**Still open.** An archive welcomes a gateway once its roster is fresh, which is before it has refilled. So if the others are back too, the `sync` still exits 0 with what the wiped one has so far.
The gateway should go by the footing in that archive's `Pong`, and ask again or move on. That has not been tried.

**Attacked.** A tester read the change, and reran the script that showed the bug, whose `sync` timed out as it should. Nothing new was tried.
