# W46: `recover read` called a loss held up

**How it showed.** Seed 10 of `testing/together`. After rot on a gateway, `get` said that an object was lost, and `recover read` that it would come.

**Cause.** The fix of W39. It took a report to call a hole lost, and `recover read` looked at none.

**Fix.** It reads the reports in the archive's folder. A hole is held up if its gateway has signed that it keeps it, and is otherwise lost.

**Test.** `what_a_card_cannot_read_for_now_is_held_up_and_is_lost_only_once_its_gateway_gives_it_up` now asks `recover read` for both answers. The seed failed without the fix.

**Cost.** A folder that was copied in the two seconds before its archive stored such a report calls those objects lost.
