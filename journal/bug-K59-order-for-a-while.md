# K59: an order for a while ended late or early

**Found by** a model that reproduced the recorded limits.

**How it showed.** With no clock and no link, each restart began the order's time again. One archive whose clock was two days ahead ended a day's order at once.

**Cause.** The time that had run was only in memory, and the last archive's time was believed outright.

**Fix.** The card keeps the time that has run. It is saved at steps that grow, since a fixed step would never be reached by a station that a timer switches off. Against a gateway's own clock it takes two archives to end an order, and the gateway asks a second as soon as one says so.

Three things stay open. A gateway whose clock is before the order was given still believes one archive: waiting for two would put orders in force that had long expired. With no clock and no link, the time during which it is off cannot be counted. And a lying archive can still hold orders back.

**Cost.** While such an order stands, the card is written up to about 40 times in the first four hours after a start, and hourly from then on.

**Test.** `power_cuts_do_not_renew_an_order_for_a_while_on_a_gateway_with_no_clock_and_no_link` and `it_takes_two_archives_to_end_an_order_against_the_gateways_own_clock`.
