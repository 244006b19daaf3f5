# H53: an archive that answered only dials kept a gateway for ever, if the next two were dark

**How it showed.** T19's script sometimes hung in a `sync`. Then without a thief: of six archives, a gateway's first was cut off and catching up, and the next two were stopped. Its `sync` timed out after 30 s, with three archives well and in reach.

**Cause.** When its archive is silent, a gateway dials the two standbys, then that archive again, and then the rest. That archive answered, which ended the round, and became home again. So the rest were never dialled.

**Fix.** `publisher/route.rs`: after three sessions in a row have come to nothing, home is dialled after every other member.

**Test.** `an_archive_that_answers_only_dials_is_in_the_end_dialled_after_every_other`. It was written with the fix, and it was on real processes that we saw the failure. The same `sync` now took 7 s.

**Cost.** None.
