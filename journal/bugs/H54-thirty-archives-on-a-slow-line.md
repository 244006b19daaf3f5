# H54: thirty archives choked a laptop's slow line

**How it showed.** A laptop read from 30 archives over real packets at 64 kbit/s. With a queue of 4 s, a `get` of five bytes took a minute and 500 kB, and called archives dark. S3 answered 503.
With a queue of 200 ms, a `get` of 600 kB had not ended after four minutes. H01's test had a proxy for a line, on which dials and lost packets cost nothing.

**Cause.** Four limits took the laptop's own queue for an archive's silence. Each dial was made again after 2.5 s, and at the start of a read. A connection that had opened before the line filled was allowed only the
round trip of that moment, and was closed and dialled again. A read waited 10 s in all for dials and rosters. And it asked a second archive for 256 kB before the first's bytes could have come.

**Fix.** When a dial takes a step, those that began with it are left alone for three times as long as it took. A laptop allows every archive twice the median round trip. A read waits while rosters are arriving, and
while dials are getting through to archives that could hide something. If most archives were slow to answer the roll call, the link counts as slow. Medians keep a liar from setting these times.

**Test.** `no_dial_is_made_twice_while_those_that_share_its_line_are_getting_through` failed without the fix. Four more came with the rules that they hold, and were not run without them:
`a_laptop_gives_an_archive_that_was_quick_as_long_as_most_take_on_its_line`, `archives_are_waited_for_while_their_rosters_arrive_and_not_while_they_only_drip`,
`slow_dials_are_waited_for_if_their_archives_could_hide_something` and `a_second_archive_is_not_asked_sooner_than_most_answered_the_roll_call`.

**Cost.** A laptop notices a frozen archive three round trips later. If a slow line is cut in the midst of its dials, the next may wait up to 30 s. An archive that drips a roster can hold up a read as one that drips an answer can.

**Played again.** With the queue of 200 ms every command succeeded: five bytes took 18 to 54 s, and 600 kB took 101 s through S3, 139 s to pin and 169 s to `get`. With the queue of 4 s, S3 took 43 s and 96 s, and the pin 206 s.

## The rest

**How it showed.** With the queue of 4 s and no node running, a `get` of 600 kB had not ended after four minutes, and small reads exited 3 straight after a `sync`. It was played again with 30 archives, through a router
in a network namespace, with `tc qdisc add dev DEV root tbf rate 64kbit burst 1600 latency 4s` each way. The `get` ended there, but took 154 to 176 s and 1.2 to 1.4 MB. With both queues filled by other traffic just before,
every small read exited 3.

**Cause.** The laptop learned too late that its line was full: from the end of the roll call, or from a median over connections that had opened before the line filled.

- A read starts on a guess, during the roll call. It asked four archives for the same 256 kB within ten seconds, and all sent it.
- A guess gave up after 10 s in which no archive had connected, and its failure became the read's.
- The roll call waited 10 s for an archive's first word, which takes three round trips.
- Only an archive's latest dial held back the next, so 30 more were made every 2.5 s while the first were being answered.

**Fix.** One measure, `peers/delay.rs`: the median of the last five archives' round trips, counting each step of a dial, and held for 30 s. A hedge, a read's retries, the roll call, a query and a heartbeat all allow for it.
While it is over a second, an answer that is arriving is not asked for again. Any of a laptop's dials that is getting through holds back the next.

**Test.** `the_first_answer_on_a_full_line_is_asked_for_once_though_it_is_long_in_beginning`, `archives_whose_handshakes_have_ended_are_waited_for_until_a_full_line_can_bring_their_first_word` and
`a_laptop_stops_dialling_again_once_its_first_dials_are_answered_however_late` failed without the fix. The longer retries of a guess have no test of their own: without them 3 of 3 such reads still exited 3, and with them none of 5.

**Played again.** On the filled line, five bytes took 29 s, and 600 kB took 113 s and 900 kB. With the queue of 200 ms they took 17 s and 98 s. No read warned of a dark archive.

**Cost.** For 30 s after three archives of five were slow, a laptop gives a frozen one five times that round trip, and 50 s at most, before it asks another. A read that began before any round trip was slow can still ask twice for its first 256 kB.
While a read fills the line, a heartbeat can still be too late, and its archive does not count until the next.

**Attacked.** A running laptop read 1 MB from 12 archives, over real packets at 64 kbit/s with a queue of 4 s. It raised `holders_dark` in four runs of four, and not on the same line with no read. [H50's last rule](H50-thin-line-behind-a-proxy.md#slow-is-not-failed) was to mend that.

**Attacked again.** It mended only most of it. Played again, the script showed the false `holders_dark` in three runs of nine. In the one whose log was read, the laptop ended eleven healthy connections within 6 s, and a new dial was reset after ten more on the full line.
A tester tried to take a dial that is slow to fail for no evidence. The alert still came in two whole reads of ten, as it had without that, and a laptop that kept being paused then reported no frozen archive in 90 s. So that was not kept.
Before the rule, five reads of five raised it.

**Cause.** A line fills in a second, and its first slow round trips end many seconds later. Meanwhile the laptop allowed 4.5 s of silence, as on a fast line, and hung up on most archives. Their redials filled the line further, and some failed.

**Fix.** A laptop's line counts as choked while some archive sends it over 1 kB a second, and nothing that it has asked since is answered within a second (`follower/traffic.rs`).
It then gives a silent connection 20 s, takes the line for slow, and takes a failed dial for no evidence.

**Test.** `a_laptop_whose_read_has_just_filled_its_line_hangs_up_on_nobody_unless_others_answer_quickly` and `a_dial_that_fails_on_a_line_that_a_read_has_filled_is_no_evidence` failed without the fix.
The script showed the alert in two runs of six just before the fix, and in none of nine with it.

**Cost.** A laptop that is reading hangs up on a frozen archive only once another has answered a later ping quickly, which takes up to 8 s, or after 20 s.
