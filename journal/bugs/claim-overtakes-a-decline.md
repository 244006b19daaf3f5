# A third receipt came ten seconds late

**Found by** the simulator's `long_copies`, once other changes had shifted its timing.

**How it showed.** Three archives had a large object for 10 s before its gateway knew.

**Cause.** An archive said that it lacked the batch, finished getting it from another, claimed it, and then declined the copy that it was sent. A partner was asked again only if its claim came after its refusal.

**Fix.** One that claims the batch by then is asked for its receipt at once.

**Test.** `an_archive_that_is_slow_to_receive_is_sent_a_large_object_once`.
