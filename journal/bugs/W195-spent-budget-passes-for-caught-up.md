# W195: a laptop whose budget was spent passed for caught up

**How it showed.** A tester of the core spent a laptop's `monthly-budget`. `sync` exited 0 without a replicated object. A plain `remove` of its gateway said "0 suspect", and made that object suspect.

**Cause.** Such a laptop follows no archive, as one with `--keep own` does. Only the second asked the archives before it chose what to trust, and neither waits to catch up.

**Fix.** It asks too. And `sync` fails, and says why, on a machine that would follow the archives if its budget were not spent.

**Test.** `an_admin_whose_budget_is_spent_fails_a_sync_and_still_trusts_all_that_has_arrived` found every version suspect without the fix.

**Cost.** That `sync` exits 1, though it has passed on the roster. A removal spends a little more than the budget.

**Attacked.** `sync` fails on a laptop with a spent budget, and passes on a gateway with one. A removal trusted a write whose only live holder was paused for 3 s.
