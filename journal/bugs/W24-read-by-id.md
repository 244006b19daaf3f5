# W24: `get ID` did not warn of a retraction

**How it showed.** A laptop read a pinned object by its id, with archives in reach, and did not say that it was retracted.

**Cause.** A known id was never checked, so the read could end before the roster had come.

**Fix.** It goes through the same check as a name. If no archive is heard, it reads and says so.

**Test.** `a_read_by_id_of_what_is_pinned_warns_of_a_retraction_that_the_archives_know_of`. Without the fix there was no warning.

**Cost.** A read by id waits for a roll call.

**Attacked.** The laptop was paused during the retraction, on a link with 0.8 s to the round trip, and read at once on waking. It warned, and so did a read of a range by id.
