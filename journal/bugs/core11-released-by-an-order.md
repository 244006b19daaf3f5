# core11: `sync` did not announce what an order released during it

**Found by** a model that tested the protocol.

**How it showed.** A `sync` fetched the order that ended `hold-back`, sent the file to three archives of seven, and exited 0.

**Cause.** The wait for the announcement ran beside the sync, and had ended while that log was still paused.

**Fix.** `sync` goes by [the ledger](../confirming.md) as it ends, and asks again if anything is owed. That costs nothing otherwise.

**Test.** `a_sync_asks_about_the_announcement_of_what_its_own_order_has_released`.
