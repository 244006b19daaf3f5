# fresh2: a read gave up while an upgraded mesh made its first list

**Found by** `the_losses_that_a_dead_card_signed_before_an_upgrade…`, once, on an overloaded host.

**How it showed.** `get` exited with 3 just after all three archives had been upgraded, and named one of them as yet to announce what it holds.

**Cause.** A read waited five seconds for any change of the lists. That fits a hand-over. But the first list after an upgrade also needs each archive to announce all that it has, and to store it.

**Fix.** While every archive answers, that is "not yet", so the read waits up to 30 seconds. With any archive silent it gives up as before.

**Cost.** While large archives take longer than that, each read is refused 25 seconds later than it was.

**Test.** Its script, which holds up one archive's disk for ten seconds, and failed without the fix.
