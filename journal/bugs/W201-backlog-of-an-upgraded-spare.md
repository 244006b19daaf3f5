# W201: a spare card's later version was passed over in silence if the card was upgraded before it exported

**How it showed.** A tester of fixes found it, beside [W190](W190-upgrade-of-a-spare-card-ends-a-warning.md). An upgraded gateway saved a name, and its card died. A spare with the first release saved that name again, with no link.
The spare was upgraded, and exported before it had synced. Half the time, `get` then gave the older version with no warning. That breaks P31 and P61.

**Cause.** The first release's backlog that is published after an upgrade has an era, but no dot. A random tag decided which card's era was the greater. The search for unproved versions passes over those with no dot, and the clock was asked only
about those with no era.

**Fix.** The clock is also asked about the greatest version of each lesser era, if that has no dot (`Rivals::dated_later_in_backlogs`). [FORMAT.md](../../docs/FORMAT.md) and the second reader have the same rule.
The read still gives the version that ranks higher, and names the other.

**Test.** `the_later_version_of_a_spare_card_is_warned_of_if_that_is_upgraded_before_it_exports` had no warning without the fix. It tries six gateways, so it would miss the bug one time in 64. The tester's script now finds all well.
The second reader's side has no test of its own.

**Cost.** A read makes one more look-up for each era in which the name was saved, up to 64. As with all that the first release saved, only a clock shows the order, so a wrong one can raise the warning or hide it.

**Attacked.** In 120 random upgrades from the first release with a backlog, no warning was new, and no `put` read as an older version. In 48 more with the clock set back, one read of 153 gained a false warning. The first case warned in six runs of six.
