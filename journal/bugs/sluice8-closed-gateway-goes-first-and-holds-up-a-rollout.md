# sluice8: a closed gateway goes first, and holds up a rollout

**Who found it.** A model tester found it.

**How it showed.** The class is HANG, and the trigger is plain use. A gateway has been closed, and is still running while it waits to be retired. It was the last to be heard from, as is likely just after `close`, so a rollout chooses it to go first. It begins a trial, but a closed gateway saves nothing, so the test file never arrives and it cannot pass. The other gateways wait, and `upgrade --status` exits 0 with `on_trial`. By the code, the trial is tried three times for a day each, and the release is then blamed with "could not replicate". If the gateway is retired meanwhile, sluice7 follows. That breaks Q28 and Q45. It showed in 3 of 3 plays, each of which watched for 30 s, and the control passes.
The script is `sluice8_closed_gateway_goes_first_and_holds_up_a_rollout.py`.

**Cause.** Neither `choose_first` in `crates/node/src/upgrade/office.rs` nor `next_step` in `need.rs` asks whether the gateway is closed. `stand_trial` in `proof.rs` only logs that the file was not saved. It is like helm12, but that gateway never begins a trial.

**The first idea.** Have a closed gateway report `refused`, also if it is closed during its trial, and leave closed gateways out of the first.

**Fix.** A closed gateway reports `refused`, so [another takes its place](helm12-gateway-with-no-running-node-holds-up-a-rollout.md). One that is closed during its trial still runs out that trial's day, and refuses the next try.

**Test.** `testing/known/settled/sluice8_*.py`.
