# H93: a sector that hangs in a set-aside log stopped every start

**How it showed.** A tester who attacked the fix of [W119](W119-set-aside-passed-for-unreadable.md) made the reads of one such sector hang. `run`, `status` and `put` then never started. Nothing was lost.

**Cause.** That fix reads those logs as the node opens. Before it, commands worked on a stopped gateway, and `run` answered `status`. But saves through a running node hung then too, since a review holds the lock of the outbox's cursor while it reads.

**Fix.** A start first tries those reads on a thread that holds no lock and changes nothing (`Outbox::try_reading_aside`). It waits for as long as they move, and then reviews as before.
If nothing moves for 10 s, it goes on without them. Until that thread is done, reviews are skipped, and the logs count as unreadable, which is then true.

**Test.** `a_sector_that_hangs_in_a_log_that_is_set_aside_stops_no_start_or_save` hung without the fix. The script finds all well, and W119's test passes. With 4 s for each read of the log, `status` waited 36 s and raised no alert.

**The rest.** If that log also had unsent objects, sending had to read it, and waited for ever, with all later logs behind it. So did `write-off`. And a sector that began to hang after the start still held up saves.
Now a cut takes the log that the thread waits for as unreadable, and goes on to the next, and `write-off` refuses. Each review of a running node first reads with no lock, and so meets a hang there.
`a_sector_that_hangs_in_a_log_that_is_set_aside_holds_up_no_later_log` and `a_sector_that_begins_to_hang_in_a_log_that_is_set_aside_stops_no_save` hung without that.

**Cost.** Each review reads what is set aside twice. While a sector hangs there, each start takes 10 s more.

**Scouts.** A hang in an outbox's last log still stopped a start, and priorities made that likelier, with four last logs. The unsent objects of a log that was set aside were held up too. Both had one cure: make a hung sector a bad one, with which the outbox already copes.
A start first reads those logs on a thread that can be left behind (`store/disk/wary.rs`). If that hangs, a second goes by sectors, and while it waits any other read of its sector fails at once. That costs 20 s and two threads for a hung sector.
`a_sector_that_hangs_in_the_last_log_holds_up_only_the_object_that_lies_on_it` has the case. The hang there is a preloaded `pread`, so the kernel's reading ahead is allowed for and not tested.

**Still open,** with a script. Sending can meet a hang that no scout did: one that began after the start, or lies in a log in the middle, or in a large body. It then waits, and the node may not stop on SIGTERM.
A time limit on every read of the outbox would end that. It was not made, since a card that is only slow would then be reported as failing, which stops reads of its station.

**Attacked.** The change was read, and the script of what is still open was played. No other case was.
