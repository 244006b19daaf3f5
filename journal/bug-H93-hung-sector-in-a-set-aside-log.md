# H93: a sector that hangs in a set-aside log stopped every start

**How it showed.** A tester who attacked the fix of [W119](bug-W119-set-aside-passed-for-unreadable.md) made the reads of one such sector hang. `run`, `status` and `put` then never started. Nothing was lost.

**Cause.** That fix reads those logs as the node opens. Before it, commands worked on a stopped gateway, and `run` answered `status`. But saves through a running node hung then too, since a review holds the lock of the outbox's cursor while it reads.

**Fix.** A start first tries those reads on a thread that holds no lock and changes nothing (`Outbox::try_reading_aside`). It waits for as long as they move, and then reviews as before.
If nothing moves for 10 s, it goes on without them. Until that thread is done, reviews are skipped, and the logs count as unreadable, which is then true.

**Test.** `a_sector_that_hangs_in_a_log_that_is_set_aside_stops_no_start_or_save` hung without the fix. The script finds all well, and W119's test passes. With 4 s for each read of the log, `status` waited 36 s and raised no alert.

**Cost.** A start reads what is set aside twice. While a sector hangs there, each start takes 10 s more.

**What stays.** If that log also has unsent objects, sending and `export` have to read it, and wait. So does `write-off`. In a try of that, `sync --timeout` did not end, and `run` went on saving but did not stop on SIGTERM. Why was not traced. A sector that begins to hang after the start still holds up a running node's saves, until it is restarted.
