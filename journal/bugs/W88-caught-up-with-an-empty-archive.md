# W88: a gateway that keeps all caught up with an archive that had an empty disk

**How it showed.** A tester who attacked [W75](W75-gateway-sync-in-a-cut.md)'s fix found it, on real processes. The archives stopped in the midst of such a gateway's `sync`, and one came back wiped. The `sync` exited 0, with 5 of 40 files.

**Cause.** The gateway aimed afresh at what the next archive claimed, as soon as that had answered a ping. Its welcome was still the one from the session before.

**Fix.** It has not caught up unless the archive of its present session has welcomed it (`engine/goals.rs`).

**Test.** `a_gateway_that_keeps_all_does_not_catch_up_with_an_archive_that_is_back_with_an_empty_disk` failed without the fix. The script that showed the bug now sees `sync` time out.

**Cost.** None that was seen.

**The rest.** An archive welcomes a gateway once its roster is fresh, which is before it has refilled. So if the others were back too, the `sync` still exited 0 with what the wiped one had so far.
Now its `Pong` tells a gateway if it has yet to catch up with the archives in its reach. The gateway asks again, and after 10 s with nothing to publish tries another archive.
`nor_does_it_with_one_that_is_still_refilling_from_the_others` failed without that. A gateway that keeps more than its own, and reaches only such an archive, makes a handshake every 10 s while it waits.

**Attacked.** A tester read the change, and reran the script that showed the bug, whose `sync` timed out as it should. Nothing new was tried.

**Attacked again.** A tester reran the script with a refilling archive, which did not show the bug. A seized archive can hold up such a gateway: see [W100](W100-archive-that-cannot-serve.md).
