# H68: on thin lines, a live archive passed for dark for a few seconds

**How it showed.** The simulator's `a_storm_reaches_home_servers_at_the_rate_of_their_lines` failed when the fix of W83 changed its timing. It failed for three of eight seeds, and for one of eight without W83's second round.

**Cause.** A connection had stalled one way, so a ping never arrived. The other archive's own pings still did, and each put off the moment at which the connection counts as silent. The heartbeat ran out before it was dialled again.

**Fix.** In the last 3 s of a heartbeat, an archive ends a connection whose ping is overdue, whatever else it has heard there, unless data is flowing (`follower/heartbeat.rs`).

**Test.** That test, unchanged. Of twelve seeds, one still had a second of false darkness.

**Cost.** A connection whose answer takes 9 to 12 s, and which brings next to nothing meanwhile, is now dialled again.

**Attacked.** A tester could not show the second that is left on real processes, so it has no script. Three archives had all their connections stalled one way four times, and six took a storm of 4.5 MB on lines of 2 Mbit/s down and 0.5 up.
In about 500 looks, none took another for dark. That mesh is far smaller than the simulator's twenty archives, and the seed that fails there was not traced.

**That second, traced.** A developer played sixteen seeds, and it showed at seed 7. The connection was ended after 17 s and dialled again within a second, but the first ping on the new one lost packets and took 3.8 s.
So the archive's copies did not count for a second, which is true to what the node knew. It is [no longer called dark](H50-thin-line-behind-a-proxy.md#slow-is-not-failed) for that.
`an_archive_that_is_being_dialled_again_in_a_storm_is_not_called_dark` failed with that rule taken out.
