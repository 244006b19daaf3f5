# L03: receipts for held rows lose later saves

**How it showed.** A card was restored from an image that had held rows, and a courier brought receipts for them. Later saves passed `put --wait`, and reached no archive.

**Cause.** The receipts moved the cursor into the held rows. Gathering then made the outbox end before its cursor, and new objects got positions that counted as released.

**Fix.** A courier's receipts land nothing that is held. Rows that the cursor has passed cannot be replaced. Behind both stands the gate of L01.

**Test.** `a_couriers_receipts_release_no_row_that_is_still_held` lands three objects without the fix, and one with it. `held_objects_that_the_cursor_has_passed_cannot_be_replaced`. The planted bug `release-held-rows` takes both cures out.

**Cost.** Such rows are sent again once they are gathered.

**Attacked.** The receipts were also imported with no node running, once before any new row and once after a kill. Every later save arrived.
