# W89: a laptop's `sync` succeeded without what only archives behind a firewall held

**How it showed.** A reviewer of the changed tests found it, once the simulator judged a laptop's sync at the moment when it returns (`--tricks`, seed 338). On real processes, a laptop could dial two of five archives, which
lagged. The other three had signed for an object. `sync` exited 0, three times of three, and the laptop did not list it. A read that asked the archives was right, and one that did not had its usual warning.

**Cause.** The follower fetches only from archives that it is connected to. `sync` then asks the rest through another archive, but it did so only if one of them had no address.

**Fix.** It does so too if one has an address that cannot be dialled, and another archive reaches it (`list_what_is_beyond_reach`).

**Test.** `a_laptops_sync_lists_what_only_archives_that_it_cannot_dial_hold` timed out without the fix.

**Cost.** On such a laptop, each `sync` makes one roll call, as a read does.

**While dials hang.** No detour was taken until they had failed, and the follower does without any archive that has not answered in 1.5 s. So a `sync` could still succeed without what only such archives held.
Now each `sync` of a laptop that follows the archives ends with a roll call, which waits for every archive that could hide something, if it is connected or another reaches it. And an archive that has answered a probe is asked through another at once, by reads too.
`so_does_its_first_while_those_dials_still_hang` failed without that. The price is a round trip for each `sync`, and some seconds if two archives have just frozen. An admin's commands, which have 5 s, and `put --wait` do not make that call.
The simulator has no reader, so it can still fault a laptop whose dials hang.

**Attacked.** A tester had three laptops, with the default `keep`, `own` and `all`, dial only two of five archives. Each `sync` took about a second at most and listed the newest object, also with one of the far archives paused, and then another killed.
The near archives did not lag in that run.

**Attacked again.** A tester reran the script with hanging dials, which passed. With one archive dark and a seized one that never answered the roll call, `sync` took 12 s and succeeded.
