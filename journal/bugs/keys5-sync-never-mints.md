# keys5: after concurrent removals no order could be given

**How it showed.** A model that tested membership, keys and orders found it. `set` said to sync and try again, which never helped.

**Cause.** Only a node that had run for half a second minted.

**Fix.** Every exchange on an admin's laptop mints if no generation is usable, by the same test as the running node's.

**Cost.** Two admins who sync at once may each mint, which does no harm.

**Test.** `the_last_laptop_that_opens_some_data_is_not_retired_until_its_sync_has_rewrapped_that` asserts it.
