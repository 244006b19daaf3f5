# sluice7: a rollout waits for good once its first gateway is retired

**Who found it.** A model tester found it.

**How it showed.** The class is HANG, and the trigger is plain use. A rollout is begun with `--first 1`, and the gateway that is to go first dies and is retired before it has passed. The rollout then lists nobody as first. Every other gateway reports `waiting` with "others go first", and `upgrade --status` exits 0, so nothing says that anybody has to act. Only a new `upgrade` ends it. That breaks Q28, by which the rest follow the first, and Q45. It showed in 3 of 3 plays, and the control passes.
The script is `sluice7_rollout_waits_for_good_once_its_first_gateway_is_retired.py`.

**Cause.** `have_passed` in `crates/node/src/upgrade/office.rs` (line 166) looks only at those of the first that are still members, and gives `None` if there are none. Nothing chooses others in their place.

**The first idea.** When none of the first is a member, have `widen` choose again among those that are behind, and sign that. Until it has, make `upgrade --status` exit 3.

**Fix.** If none of the first is still a member, the admin's laptop chooses another, as it does for [one that refuses](helm12-gateway-with-no-running-node-holds-up-a-rollout.md).

**Test.** `testing/known/settled/sluice7_*.py`.
