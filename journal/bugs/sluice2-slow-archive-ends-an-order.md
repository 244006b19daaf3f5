# sluice2: one slow archive ends an order at once

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** A gateway with no clock took a day's order from an archive that was two days slow. It expired within seconds.

**Cause.** `taken_at_s` is one archive's word, and an order is dated back to that, in case its author's clock was fast.

**Fix.** The card notes which archive dated the order back, unless the gateway's own clock bears that archive out, to within the order's length. Until a second archive has told the time,
the earlier date can suspend the order but not end it. The gateway asks a second at once. That one's time, less the time for which the order has run, is the latest at which it can have come, and the later of the two dates stands.

Never to date back on a gateway with no clock would have been simpler. But then a laptop that is a year fast would prolong an order for as long as such a gateway is switched off.

**Cost.** One more session when such an order comes, and one an hour while only that archive answers. The card has one more optional field. If the laptop's clock was fast, and the gateway is off before it hears a second archive, the order lasts longer by that time off.

**Test.** `sluice2` in `testing/known/settled`, and `with_no_clock_it_takes_two_archives_to_date_an_order_back`.
