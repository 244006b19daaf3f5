# keys7: removing an admin brought back a wider invitation

**How it showed.** A model that tested membership, keys and orders found it. The guest then read a station from which it had been shut out.

**Cause.** Of concurrent invitations one won, and the loser waited behind it. Repeating the winner signed nothing.

**Fix.** They intersect, and one whose author is out goes on narrowing. An invitation is a repeat only if it is the only one. [Guests](../guests.md#concurrent-invitations) has the options.

**Cost.** None.

**Test.** `concurrent_invitations_give_what_all_allow_and_no_removal_widens_that`.
