# core8: a plain `remove` of three cut-off archives lost replicated data

**How it showed.** A model that tested the core found it. Three of nine were cut off with a gateway, and `remove` took them with no warning.

**Cause.** A certain read was taken for proof that copies can be counted, and it shows only what is announced. The test of [L07](L07-remove-retires-the-only-holders.md) had six archives, where three dark ones make the read uncertain anyway.

**Fix.** No archive that does not answer is removed while two others do not, or were forced out unheard. [Giving up the last copy or key](../last-copies.md) has the design.

**Cost.** With three dead archives, removing any of them takes `--force`. `remove` now waits for a heartbeat from every archive that is not known to be dark.

**Test.** `three_unheard_archives_take_force_and_leave_a_doubt_until_each_log_is_accounted_for`.
