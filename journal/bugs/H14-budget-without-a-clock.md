# H14: a gateway with no clock never gets its budget back

**How it showed.** It booted into 1970, spent its budget, and a hundred days later still sent nothing.

**Cause.** The month was only ever that of its own clock.

**Fix.** An archive tells the time to a visitor that has a budget. A gateway that hears of another month than its own visits a second archive. If that agrees, the month is the archives' from then on, and a later one
renews the budget. One archive alone cannot, or a liar would renew it at every visit. A gateway that knows no month at all takes the first that it hears, which renews nothing.

**Test.** `a_gateway_with_no_clock_gets_its_budget_back_when_the_archives_month_ends`, which waits in vain without the fix, and `only_two_archives_that_agree_on_a_later_month_renew_a_budget`.

**Cost.** About ten bytes for such a visit. Once a month, a gateway with no clock changes its archive. `spending.json` and the link's status may have `by_archives` and `disputed`.

**Attacked.** A gateway stays with one archive. If that one's clock was stuck in the old month, the gateway never heard of another, and its budget never came back.

**Second fix.** While its budget is spent, and it goes by the archives' month or has heard that disputed, a gateway moves to another archive once after each start and once a day.
`no_one_archive_whose_clock_is_stuck_keeps_a_budget_from_renewing` waits in vain without it. It costs such a gateway one more handshake each time.
