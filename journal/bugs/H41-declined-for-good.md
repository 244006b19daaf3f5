# H41: what was declined of a removed gateway stayed on one archive

**How it showed.** Seed 501121 of `testing/together`. A wiped archive took objects that the others declined for their gateway's allowance.
The gateway was removed, and the digests went on differing.

**Cause.** The allowance still held for a machine that is out, which keeps nothing for later.

**Fix.** Where its allowance is spent, such a machine is bound by its cap on suspect bytes instead.

**Test.** `what_was_declined_for_its_allowance_spreads_once_its_gateway_is_removed` found the batch on one archive of four without the fix.
The seed failed two runs of two before, and passed three of three after.

**Cost.** None.

**Attacked.** On real processes, with a 3 MB object among those declined, and a restart before the removal. All four archives came to hold everything.
