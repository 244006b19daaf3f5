# sluice14: a gateway is shown on trial for good once the release key is ended

**Who found it.** A model tester found it.

**How it showed.** The class is WRONG, and the trigger is plain use. During a trial, an admin runs `charter --release-key none`, as one would on losing that key. The gateway goes back within seconds, as it should. But `upgrade --status` goes on saying `on_trial`, and exits 0, both in the office and on the gateway itself, through any number of syncs. So the admin cannot tell whether the release is still running. That breaks Q45, and Q31, by which the status gives the reason. It showed in 4 of 4 plays. The control, which ends the trial with `--least-serial`, passes.
The script is `sluice14_gateway_is_shown_on_trial_for_good_once_the_release_key_is_ended.py`.

**Cause.** `review` in `crates/node/src/upgrade/gateway.rs` (line 184) returns before it signs a report if the charter names no release key. So the last report stands, whatever it said.

**The first idea.** Skip the report only on a gateway that has never signed one.

**Fix.** Only a gateway that has never signed a report now leaves that out when the charter names no key.

**Test.** `testing/known/settled/sluice14_*.py`.
