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

**Still open.** With the queue of 4 s and no node running, a `get` of 600 kB had not ended after four minutes, in which the line carried 1.9 MB. On that line, 2 of 9 small reads exited 3 after 10 s with "no archive in reach", each
straight after a `sync` whose packets still filled the queue. On both lines a read may still call some archives dark. Neither cause is proved.
