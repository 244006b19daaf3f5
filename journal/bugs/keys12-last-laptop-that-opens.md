# keys12: `remove` retired the last laptop that could open some data

**How it showed.** A model that tested membership, keys and orders found it. A gateway had sealed straight to one laptop, which was then replaced. Only the recovery phrase opened those files.

**Cause.** `sync` neither minted nor rewrapped, and `remove` counted copies but not keys.

**Fix.** `sync` does both. `remove --not-stolen` refuses a laptop unless the others are shown to open all that it does. Any other removal goes ahead, and its plan names the laptop. [Giving up the last copy or key](../last-copies.md) has the design.

**Cost.** A `sync` may spend five seconds on the rewrap. Retiring an older laptop from a newer one may take a link.

**Test.** `the_last_laptop_that_opens_some_data_is_not_retired_until_its_sync_has_rewrapped_that`.
