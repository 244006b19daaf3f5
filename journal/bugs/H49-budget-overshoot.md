# H49: an upload went on past the monthly budget

**How it showed.** `a_spent_budget_stops_objects_but_not_roster_news_and_outlives_a_restart` failed now and then on a busy machine, with 1,327,998 bytes carried for a budget of 1 MiB. Ten gateways overshot that budget by 38 kB, or by 243 kB.

**Cause.** There were two. Only a separate task told the engine that the budget was spent, and uploads went on until it ran. And on a fast link one step of an upload is 256 KiB, all of which is sent once it has begun.

**Fix.** A connection looks at the meter before each step. A step is at most a hundredth of the budget, or 16 KiB. The ten gateways then overshot by 5 kB each.

**Test.** `an_upload_stops_within_a_hundredth_of_the_budget_on_a_fast_link` fails with the earlier program. The older test is unchanged.

**Cost.** Smaller steps under a budget of less than 26 MB.

**Attacked.** Budgets of 2, 5 and 11 MB ran out inside objects of 9 MB, with three calls of `sync` after each. The most spent beyond one was 14 kB, and the uploads ended once it was raised.
