# T12: an archive that had missed a removal served the removed laptop

**How it showed.** An archive was off while a laptop was removed and the old seals were erased. Until it had reached another archive, it
gave that laptop its seals.

**Cause.** It waited for a fresh roster before it served gateways, but not before it served laptops.

**Fix.** Until its roster is fresh it answers questions for capsules and rewraps with *behind*.

**Test.** `no_seal_is_given_out_until_the_roster_is_fresh`. Without the fix the capsule is given.

**Cost.** Availability. An archive that restarts, and reaches neither two others nor a majority, opens nothing new to a laptop until others
return or the dead are removed.
