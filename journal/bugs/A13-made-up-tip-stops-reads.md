# A13: one made-up tip stopped every read of a station

**How it showed.** A hostile archive claimed the same positions as the others, under a tip that does not exist. Every `get` from a laptop
with no running node exited 3, since no command lasts long enough to discount the liar.

**Cause.** `whole/fetch.rs` asked whether what it could not fetch might be replicated, and counted all who claimed that position, even
those whose batch it had.

**Fix.** Only claims that this node does not list there count. The read answers, and warns of the liar by name.

**Test.** `a_made_up_tip_at_a_position_that_all_archives_have_stops_no_read` got exit 3 without the fix.

**Cost.** None.

**Attacked.** A liar claimed the true positions under a new made-up tip at each ping. After the other archives had audited it, a laptop with
no node read the latest version, and named it as dark.
