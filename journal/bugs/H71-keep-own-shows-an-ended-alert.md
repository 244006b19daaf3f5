# H71: a laptop with `--keep own` shows a gateway's alert that has ended

**How it showed.** The author of the fixes of W80 to W83 noticed it, and a tester who attacked those showed it on real processes. A laptop heard of `gateway_disk_failed`, and then ran with `--keep own`.
The gateway was restarted, and the alert ended on every archive. The laptop still showed it after 20 s of successful syncs.

**Cause.** Archives pass gateways' reports on to their followers, and such a laptop follows nobody. It keeps what it last heard, and is told more only of a producer that has signed for a loss (`alerts/reports/mod.rs`).

**Fix.** Such a laptop shows no gateway's alerts or report, as one that has always kept only its own does not. It says that it cannot tell, and to ask an archive. Its reads still go by signed losses.

**Test.** `a_laptop_that_has_come_to_keep_only_its_own_shows_no_alert_that_has_ended` timed out without the fix. The script that showed the bug found all well.

**Cost.** None. To tell it at each visit would have cost it the bytes that it was set up to save.

**Attacked.** Its script found all well. Nothing else was tried.
