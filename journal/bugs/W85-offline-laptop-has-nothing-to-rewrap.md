# W85: a laptop with no archive in reach said that nothing was left to rewrap

**How it showed.** A tester saw `to_rewrap: 0` in an offline laptop's status while 31 capsules were due. The handbook makes that 0 the sign that a removal is complete.

**Cause.** A laptop gives the most that any connected archive reports. With none connected, that was 0.

**Fix.** It remembers the last counts, with the generation that was current, and gives those. If it has heard none since the latest removal it gives 1, as it already did while it was connected.

**Test.** `a_laptop_with_no_archive_in_reach_does_not_say_that_a_rewrap_is_done_until_it_has_heard_so`. Without the fix the laptop said 0 straight after an offline removal.

**Cost.** One small file, `data/files/rewrap-heard`. A laptop goes on showing an old count until it next hears from an archive, though another laptop may have finished the work.

**Attacked.** A tester removed a laptop out of reach, let the rewrap finish, killed the admin's laptop, and removed another out of reach. It said 1, 0, 0 and 1, as it should.
