# H15: frequent waits keep a gateway from connecting

**How it showed.** On a link with a round trip of 1.2 s, a `put --wait` each second kept a gateway from ever reaching an archive.

**Cause.** Each was a nudge, and a nudge called off the dials under way, every 1.25 s.

**Fix.** That pause doubles with each nudge that finds dials under way, up to ten seconds.

**Test.** `a_nudge_every_second_leaves_a_slow_handshake_the_time_to_end` sees dials called off every other second without the fix.

**Cost.** A gateway that is nudged in a loop while its link is down may take ten seconds to heed the nudge that says that it is up.

**Attacked.** With a round trip of 3 s and a `put --wait` each second, the readings arrived 20 s after the link came up.
