# H93: a sector that hangs in a set-aside log stopped every start

**How it showed.** A tester who attacked the fix of [W119](bug-W119-set-aside-passed-for-unreadable.md) made the reads of one such sector hang. `run`, `status` and `put` then never started. Nothing was lost.

**Cause.** That fix reads those logs as the node opens. Before it, commands worked on a stopped gateway, and `run` answered `status`. But saves through a running node hung then too, since a review holds the lock of the outbox's cursor while it reads.

**Fix.** A start first tries those reads on a thread that holds no lock and changes nothing (`Outbox::try_reading_aside`). It waits for as long as they move, and then reviews as before.
If nothing moves for 10 s, it goes on without them. Until that thread is done, reviews are skipped, and the logs count as unreadable, which is then true.

**Test.** `a_sector_that_hangs_in_a_log_that_is_set_aside_stops_no_start_or_save` hung without the fix. The script finds all well, and W119's test passes. With 4 s for each read of the log, `status` waited 36 s and raised no alert.

**The rest.** If that log also had unsent objects, sending had to read it, and waited for ever, with all later logs behind it. So did `write-off`. And a sector that began to hang after the start still held up saves.
Now a cut takes the log that the thread waits for as unreadable, and goes on to the next, and `write-off` refuses. Each review of a running node first reads with no lock, and so meets a hang there.
`a_sector_that_hangs_in_a_log_that_is_set_aside_holds_up_no_later_log` and `a_sector_that_begins_to_hang_in_a_log_that_is_set_aside_stops_no_save` hung without that.

**Cost.** Each review reads what is set aside twice. While a sector hangs there, each start takes 10 s more.

**Still open,** with a script. The unsent objects of that same log are held up, though they lie elsewhere in it: a log is read from its start, and the kernel reads ahead too.
If the hang begins after the start, sending can still meet it, and waits, and a node that has a job in such a read may not stop on SIGTERM. After a restart later logs are sent.
A time limit on every read of the outbox would end that. It was not made, since a card that is only slow would then be reported as failing, which stops reads of its station.

**Attacked.** The change was read, and the script of what is still open was played. No other case was.
