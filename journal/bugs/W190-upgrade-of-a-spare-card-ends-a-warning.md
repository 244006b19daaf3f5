# W190: upgrading a spare card ended the warning that it had saved a later version

**How it showed.** A tester of the operator's tools found it, by putting cards back at random. An upgraded gateway saved a name, and its card died. A spare with the first release saved that name again.
Reads gave the older version and warned, as they should. Once the spare was upgraded too, and had saved anything, they gave the older version with no warning.

**Cause.** The clock is not asked about a version that was saved before an upgrade. The reader checked only that the version's own card had been upgraded since, and not that the version which is read came after that.

**Fix.** The version that is read must also be of that card, or have heard of one of its lives. [FORMAT.md](../../docs/FORMAT.md) and the second reader have the same rule. The read still gives the version that has an era, and names the other:
only a clock shows their order.

**Test.** `the_later_version_of_a_spare_card_is_still_warned_of_once_that_is_upgraded_too` had no warning without the fix. The tester's script now finds all well. The second reader's side has no test of its own.

**Cost.** A new card whose clock is behind, and that saves a name before it has synced, can now be warned of beside the first release's version of that name.

**Attacked.** The warning outlasts the upgrade and a third card, and a new save ends it. With a clock set back, only a new card that has not synced warns.
