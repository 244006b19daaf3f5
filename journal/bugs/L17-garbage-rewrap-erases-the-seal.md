# L17: a stolen laptop's garbage rewrap erased the only good seal

**How it showed.** Found by reading, and then shown on one archive: an analyst that was still a member signed zeroes for a rewrap, nobody
else ran for a grace period, and the seal was erased.

**Cause.** Any one member's rewrap started the grace period.

**Fix.** It starts only once an admin or two analysts have signed one (`are_enough_to_erase`). An analyst that checks a lone rewrap by
another who is no admin adds its own.

**Test.** `a_seal_is_not_erased_on_the_word_of_one_analyst_who_is_no_admin`: without the fix the seal was gone after the first rewrap.
`two_analysts_who_are_no_admins_get_the_old_seals_erased` shows that erasure still comes.

The simulator's analysts now add that second rewrap too, or its search with erasure would wait for one for ever.

**Cost.** If the only laptop that runs after a removal is not an admin's, the old seals stay until a second one has run.

**Since then.** T22's fix has replaced this one: archives reseal what they erase, so a garbage rewrap costs no key, and the tests are named there.

**Attacked.** The fix made a new bug, T22: the old seals can outlast `retire-after`. They did so for good if the second laptop only ever ran
`sync`. A sync now checks the rewraps on two archives, for ten seconds at most, and adds its own beside one that is garbage or stands alone.
Without that, `the_second_laptop_need_only_sync` timed out.
