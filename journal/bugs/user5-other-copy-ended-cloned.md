# user5: one copy's sync ended the other's `cloned`

**Found by** a model that followed the handbook.

**How it showed.** The archives said that nothing was wrong while both copies ran.

**Cause.** The copy without the alert was shown it, took it for an old word of its own, and signed a later one with no fault.

**Fix.** A gateway that an archive shows a `cloned` later than any that it has ended raises that alert too, until `write-off`. Other alerts of one copy are still ended by the other, and so is this one by a courier's file.

**Cost.** A card that is wiped while the alert stands on the archives needs a `write-off` as well.

**Test.** `one_copys_alert_about_a_clone_stands_on_the_other_until_it_is_written_off`.
