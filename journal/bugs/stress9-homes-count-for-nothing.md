# stress9: after a power cut, no gateway drained with a third of the archives dark

**Who found it.** A model that played storms on real processes.

**How it showed.** With ten of twenty addressed archives dark, and ten homes up, 300 gateways sent nothing, though reads were certain.

**Cause.** A start wanted answers from more than half of the archives that have addresses.

**Fix.** Homes' answers count, and archives that never started do not. See [the design](../one-start-check.md).

**Cost.** Each start carries the homes' answers too.

**Test.** `a_page_leaves_with_the_earliest_third_of_the_archives_dark_whichever_have_addresses` and `a_gateway_that_lost_power_sends_beside_archives_that_have_never_started`.
