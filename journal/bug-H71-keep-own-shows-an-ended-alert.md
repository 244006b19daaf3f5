# H71: a laptop with `--keep own` shows a gateway's alert that has ended

**This bug is open.**

**How it showed.** The author of the fixes of W80 to W83 noticed it, and a tester who attacked those showed it on real processes. A laptop heard of `gateway_disk_failed`, and then ran with `--keep own`.
The gateway was restarted, and the alert ended on every archive. The laptop still showed it after 20 s of successful syncs.

**Cause.** Archives pass gateways' reports on to their followers, and such a laptop follows nobody. It keeps what it last heard, and is told more only of a producer that has signed for a loss (`alerts/reports/mod.rs`).

**What would fix it.** An archive could tell such a laptop at each visit, or the laptop could leave out alerts that it cannot keep up to date. Neither has been tried, for lack of time. An archive's `status` is right meanwhile.

**Test.** Its script in `testing/known/bugs`.
