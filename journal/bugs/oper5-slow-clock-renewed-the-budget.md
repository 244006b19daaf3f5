# oper5: each boot with a slow clock renewed the budget

**Found by** a model that tested the operator's tools.

**How it showed.** A board that booted into an earlier month spent 3.3 MB of a budget of 1 MB in three boots.

**Cause.** Any change of month began a new count, backwards and then forwards again.

**Fix.** The count goes along to an earlier month, and a return to the month that it came from renews nothing. Keeping a count for each month was the other option, and would have given the wrong month a budget of its own.

**Cost.** A clock that strays into the very next month draws that month's budget early, and does not get it again.

**Test.** `a_clock_that_boots_into_an_earlier_month_renews_no_budget`.
