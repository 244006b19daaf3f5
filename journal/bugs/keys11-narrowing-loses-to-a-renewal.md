# keys11: a narrowing lost to a concurrent renewal

**How it showed.** A model that tested membership, keys and orders found it. The guest went on reading everything.

**Cause.** The invitation with the longer past won.

**Fix.** The guest gets only what all allow. [Guests](../guests.md#concurrent-invitations) has the options.

**Cost.** A widening that is concurrent with a renewal must be given again.

**Test.** `concurrent_invitations_give_what_all_allow_and_no_removal_widens_that`. An older test had accepted either of two invitations, and now expects their intersection.
