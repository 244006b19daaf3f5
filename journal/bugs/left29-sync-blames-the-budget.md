# left29: a `sync` blamed a budget that there was not

**Who found it.** A model that was fixing left26, when `a_sync_asks_about_the_announcement_of_what_its_own_order_has_released` failed. It then did so in 5 of 96 runs under load.

**How it showed.** An order let go what was held back, and `sync` exited with 1: "the rest of this month's budget is kept for small ones".

**Cause.** After an order, the sync waited again only if something lacked its receipts. The file could have those, and not yet have left its outbox, which is what the last check goes by.

**Fix.** It waits again if anything is in those outboxes.

**Test.** That one.
