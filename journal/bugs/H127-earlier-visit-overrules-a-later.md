# H127: a gateway's earlier visit could overrule a later one

**How it showed.** CI found it: the script of [W111](../what-a-card-signs.md#what-earlier-releases-left) could not set itself up. A gateway synced with one archive, and within the same second told another of a loss.
Three archives showed the alert, and two seconds later none did. That happened in 30 of 200 runs. It breaks P99, until the gateway's next visit. What a gateway has signed was never ended this way.

**Cause.** An archive stamps each visit, and the greater stamp wins. The stamp counts milliseconds, but came from a clock of whole seconds. The first archive had had two visits, and had yet to pass on
the second. Its stamp had run on within that second, and so beat the one that the other archive gave later.

**Fix.** The stamp comes from the exact clock. The script is unchanged, and the same steps then kept the alert in 300 runs of 300.
Two archives whose clocks differ can still misorder visits that are closer together than that, if the first has yet to be passed on. The next visit mends it.

**Test.** `of_two_visits_to_two_archives_within_one_second_the_later_wins` fails without it.

**Cost.** None. Stamps keep their unit and their start.

**Attacked.** Of 60 gateways that visited two archives 30 ms apart, none was misordered, against 9 before. With two of four archives still on the old build, 7 were.
