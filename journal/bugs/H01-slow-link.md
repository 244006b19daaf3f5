# H01: `get` and `pin` always failed on a slow link

**How it showed.** 4 MB at 512 kbit/s ended with "no archive has a copy".

**Cause.** A read asked for 2 MiB at once, and within seconds asked every other archive for the same. The copies crowded each other out, until each query met its limit of 60 s.

**Fix.** The engine counts each connection's bytes. Every wait for an answer, in the engine and in the `Hedger`, grows by a second for each 2,000 bytes that arrive, up to a frame's worth. Once the link is known to be faster, it takes a 32nd of that rate, so that a liar cannot hold a read up by dripping. `Throttle` begins with one query on the link, and allows more while answers come within 2 s. The wait for seals has no limit on the whole, and the time of a read's first four long attempts does not count against its 10 s. 1 MB was then read at 64 kbit/s from 30 archives.

**Test.** `a_read_over_a_slow_link_ends_and_fetches_its_bytes_once` failed without the fix. `an_answer_that_is_arriving_is_asked_for_once_unless_the_link_is_known_to_be_far_faster` and `a_query_lasts_while_its_reply_is_arriving_and_not_while_it_only_drips` hold the two rules.

**Cost.** The first read after 30 s of rest takes a few more round trips to reach full speed.

**Attacked.** One hostile archive of four answered with the start of a large frame, and then 20 kB a second. Every `get` that asked it first hung, where before the fix it took 0.2 s: its bytes passed for a slow link. An honest archive on a thin line would have done the same.
Now one archive's bytes earn no time unless a second, which is asked meanwhile, is as slow. The link then counts as slow for 16 times as long as those two took. One read in eight still hung, because the list of archives was drawn
up when only the liar had connected. It is now drawn up again at each step. All of 24 reads then took under 0.5 s.

`one_archive_that_drips_does_not_pass_for_a_slow_link` failed without the first change. `an_archive_that_connects_while_the_only_other_is_silent_is_asked` holds the second, and came with the call that it tests. The cost is that a slow link now and then carries one query twice:
from three archives, 4 MB at 512 kbit/s takes 70 s and not 66, and 1 MB at 64 kbit/s takes 163 s and not 134. A liar can still cost about nine minutes for each query where no other archive can answer in its place, or where two more are silent.

A later attack put one, and then two, of four archives on lines of 8 kB a second, in every combination. Each read of 3 MB ended within 1.5 s.
The first test no longer failed if the link's known rate was ignored, so it has one more line, which does.
