# gate10: a gateway on a power timer never used up its budget

**Found by** a model that tested gateways.

**How it showed.** After 40 short boots the link had carried 124% of the budget, and `status` said 96%.

**Cause.** The count was saved after each hundredth of the budget since the start, which no boot reached.

**Fix.** It is saved after the first 4 KiB, and then whenever a further eighth has been spent. A power cut can still forget that much. It costs some dozens of small writes after each start, on a gateway that has a budget.

**Test.** `a_gateway_that_is_killed_after_each_short_visit_still_counts_them`.
