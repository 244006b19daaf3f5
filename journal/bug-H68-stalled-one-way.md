# H68: on thin lines, a live archive passed for dark for a few seconds

**How it showed.** The simulator's `a_storm_reaches_home_servers_at_the_rate_of_their_lines` failed when the fix of W83 changed its timing. It failed for three of eight seeds, and for one of eight without W83's second round.

**Cause.** A connection had stalled one way, so a ping never arrived. The other archive's own pings still did, and each put off the moment at which the connection counts as silent. The heartbeat ran out before it was dialled again.

**Fix.** In the last 3 s of a heartbeat, an archive ends a connection whose ping is overdue, whatever else it has heard there, unless data is flowing (`follower/heartbeat.rs`).

**Test.** That test, unchanged. Of twelve seeds, one still has a second of false darkness, whose cause was not traced. It gives no wrong answer.

**Cost.** A connection whose answer takes 9 to 12 s, and which brings next to nothing meanwhile, is now dialled again.
