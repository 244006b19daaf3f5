# K59: an order for a while ended late or early

**Found by** a model that reproduced the recorded limits.

**How it showed.** With no clock and no link, each restart began the order's time again. One archive whose clock was two days ahead ended a day's order at once.

**Cause.** The time that had run was only in memory, and the last archive's time was believed outright.

**Fix.** The card keeps the time that has run. It is saved at steps that grow, since a fixed step would never be reached by a station that a timer switches off. Against a gateway's own clock it takes two archives to end an order, and the gateway asks a second as soon as one says so.

A gateway with no clock at first still believed one archive, since waiting for two would put orders in force that had long expired. There was a third way: one archive's word now *suspends* the order, which can be undone, and a second's ends it.
The card keeps who said so, in an optional field, because a gateway that runs only to sync hears one archive in each life.

Two things stay open. With no clock and no link, the time during which it is off cannot be counted: a second and a year look the same. And a lying archive can still hold orders back.

**Cost.** While such an order stands, the card is written up to about 40 times in the first four hours after a start, and hourly from then on.

**Test.** `power_cuts_do_not_renew_an_order_for_a_while_on_a_gateway_with_no_clock_and_no_link` and `it_takes_two_archives_to_end_an_order_against_the_gateways_own_clock`. For no clock, `with_no_clock_one_archive_suspends_an_order_and_another_ends_it_even_after_a_restart`, and the script's case `so_it_does_with_no_clock`.
