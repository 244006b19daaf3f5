# H112: an alert that had ended stood on a laptop after a liar's removal

**How it showed.** The simulator found it, with `--tricks`, in seeds 4102195 and 4129522: "an alert stands". A laptop went on showing a
gateway's alert, though it held the gateway's signed word that this had ended, and no archive showed it.

**Cause.** The alert was true, and an honest archive had stamped it. But that stamp had run on from a liar's, far in the future. A second
lie then took the report's place on the archives, and when the liar was removed they dropped that lie, and the stamp with it. Their later
stamps were all less than the laptop's, and a laptop tells no archive of a report that its gateway has not signed.

Two rules should have helped, and each needs a clock. The later alarm counts only if the gateway's numbers are from one. And a laptop takes
its stamps back at the removal only if it has one, and even then misses a report that is still on its way.

**Fix.** When an archive shows a laptop the signed end of an alert, the report that had the alert yields to that archive's latest visit,
whatever their stamps (`Reports::give_way`). Trusting the greater number alone was rejected: without a clock it may be an earlier disk's,
and would hide the alert of the next.

**Tests.** `an_alert_whose_stamp_ran_on_from_a_removed_liars_ends_on_a_laptop_with_its_cure` failed without the fix.
`the_greater_number_of_an_earlier_disk_does_not_end_the_alert_of_the_next` guards against the rejected fix. Both seeds now pass.

**Cost.** If a gateway with no clock has a new disk, an archive that is behind can hide that disk's first alert on a laptop, until
one that has heard the alert speaks again, or the gateway signs a greater number. No format changes.

**Gateways of the first release** sign no alarms, so their alerts are hearsay, which a lying archive can invent in any case. For them
the older rule holds: the laptop takes its stamps back to its clock at its next start or change of the roster.

**Attacked.** The change was read, and no hole was seen. No case was played.

**Attacked again.** 28 changes of alerts held, with wipes, images, a lagging archive and no clock. No liar was tried on real processes.
