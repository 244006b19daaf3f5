# oper4: `sync` never ended on a spent budget

**Found by** a model that tested the operator's tools.

**How it showed.** With readings waiting, `sync` and `put --wait` waited in silence for the next month.

**Cause.** A sync passed over only the logs that the budget's reserve had paused.

**Fix.** It waits for no object while the budget is spent. It still visits, since an order may raise the budget, and then fails.

**Test.** `a_sync_and_a_put_that_waits_fail_at_once_while_the_budget_is_spent`.
