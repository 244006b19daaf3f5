# sluice12: a stop does not reach a trial whose budget is spent

**Who found it.** A model tester found it.

**How it showed.** The class is WRONG, and the trigger is plain use. A gateway spends its `monthly-budget` during a trial, after its test file has been replicated. `upgrade --stop` then exits 0, reaches the archives, and says that gateways on trial go back. The gateway's link works, and it runs `sync` every five seconds, but it never hears of the stop. It passes, and keeps the stopped release for good, since it never goes to a lower serial. A release that wastes the radio is just the kind that spends a budget and is then stopped. No order can raise the budget, since a trial takes none. That breaks P154, and the limit that a program which cannot call "goes back when its day runs out". It showed in 2 of 2 plays, with the launcher's clock running 36 times too fast, and the control passes. A further play with true clocks showed that five syncs do not bring the stop. The script's `--hour` was not played.
The script is `sluice12_stop_does_not_reach_a_trial_whose_budget_is_spent.py`.

**Cause.** `step` in `crates/node/src/upgrade/gateway.rs` (line 281) follows no beckon once the budget is spent, and its routine call is a day away. `findings` in `proof.rs` (line 77) is content with the one call that was made as the trial began. That second half is also the cause of helm5, but there the connection had ended, and a `sync` would have brought the stop.

**The first idea.** Let a program on trial follow beckons on a spent budget, as orders do. Require a fresh call just before it passes. If only that is done, see that the budget does not bar the call.

**Fix.** [The last call before a pass](../trials-and-standbys.md#the-last-word-before-a-pass) is made even on a spent budget, like the daily one. So the gateway hears of the stop by the end of its hour, and goes back.

**Test.** `testing/known/settled/sluice12_*.py`.
