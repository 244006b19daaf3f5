# T24: a gateway blamed an honest archive for a thief's junk

**How it showed.** The simulator's search for sieges found it, with `push-restatements` planted: the gateway hung up on an honest archive for `too_much`. With nothing planted, 400 seeds
did not show it, since in all of them the junk and the response came at the same moment. Once the junk lay at the honest archives for thirty syncs first, it showed in two ways.

**Cause.** A09's tab counts records until the roster grows. But an honest archive offers again whatever a gateway did not take. One that is full takes no junk, and one that is told that
the archive is out takes none before the end of a group. So a thief could have honest archives shunned, and they were then cut off after 40 KiB, which a large restatement exceeds.

**Fix.** An archive that shows an admin's record which the gateway lacks, and cannot take yet, has its debt for records cleared once on that connection, and may send a roster's worth (`engine/tabs.rs`).
No archive can make such a record, and the gateway takes an honest one as it comes.

From seed 1,000,000 on, the search now draws late responses and budgets too. It found a third way: an archive that lacked the junk was blamed for being sent it. So each archive's share has room for the whole roster besides.

**Test.** `archives_that_are_said_to_be_out_are_not_blamed_for_a_thiefs_junk`, `archives_are_not_blamed_for_junk_that_a_full_gateway_passes_over` and `an_archive_is_not_blamed_for_lacking_the_junk_that_a_gateway_has`. Each failed before.

**Cost.** A hostile archive that has a stolen admin's help can make a gateway spend 10 MiB on each connection, until a restatement. It could already do so with a false removal, if the gateway had a budget under 160 MiB.
An archive that really costs more than its share is still shunned, whoever is to blame: a gateway may begin to send it the junk many times. The search lets that happen to the thief's archives alone.
Any hostile archive can make it spend the roster's size once more in a month.
