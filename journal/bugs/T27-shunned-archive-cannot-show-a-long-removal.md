# T27: an archive that a gateway shunned could not show it a long removal

**How it showed.** A developer found it by reading, while working on T19, and a test then showed it. One archive had asked a gateway for more than its share of spare copies, which an honest one
does if a thief's archives sign for objects and keep them back. It alone had a removal of over 50 kB. The gateway called it, and had not stopped publishing after 25 syncs.

**Cause.** A call to a shunned archive was cut 40 KiB into any frame (A09), whatever it had been shunned for, and though its share for records was untouched.

**Fix.** Such a frame is cut only once it is longer than what is left of that share (`engine/tabs.rs`). It is charged to that share whatever it turns out to hold, so the share is not there again at the next call.

**Test.** `an_archive_that_is_shunned_for_copies_can_still_show_a_long_removal` failed before. `a_shunned_witness_has_only_one_share_for_long_frames_whatever_they_hold` guards the cost: without the charge, every frame was read in full.
Both use engines in memory. It was not tried on real processes.

**Cost.** A shunned archive can still spend its share for records when it is called as a witness.

**Still open,** under T19. An archive that has spent its share for records too is cut as before, until the gateway's roster grows or the month ends. T24 and T28 closed the ways that we know in which a thief could bring that about by signing.
One who can cut the gateway's link in the middle of long frames still can. `an_archive_that_has_spent_its_share_for_records_can_still_show_a_long_removal` is expected to fail.
A signature covers a record's every byte, so nothing can be checked before its end, and without the cut a hostile archive could spend a megabyte on each call.

**Attacked.** A tester only read the change, and found nothing.
