# L30: once their admitter was out, `remove` took three dark holders

**How it showed.** A tester of the core removed the admin that had admitted the archives, as when its laptop is retired. Three old archives were then switched off too early. `remove` took all three, with no `--force` and no word,
and `get` gave the older version in silence.

**Cause.** Archives that could be a thief's were left out of the count of dark ones. Until `keep` has been run, that is every archive of an admin that has left.

**Fix.** The exception is gone, with a link and without (`admin/copies.rs`).

**Test.** `dark_archives_take_force_though_the_admin_that_admitted_them_is_out` saw the removal succeed without the fix.
`what_a_removed_admin_admitted_raises_an_alert_until_one_command_keeps_or_removes_it` had removed such an archive offline. It now expects the refusal, and then adds `--force`.
Three tests in `eclipse.rs` and `lookups.rs` remove a thief together with three or more dark archives, to set themselves up. They now add `--force`, and check what they did before, as a tester confirmed. The exception was not kept for that case, since such archives could hold all three copies.

**Cost.** A thief's archives take `--force` if three archives are dark, or the laptop is offline. The thief's laptop is removed as before, if they are not named with it.

**Attacked.** The first script is right. A thief's laptop goes without `--force`, and its three dark archives take it.
