# sluice13: a rollout waits for good for a gateway that was upgraded by hand

**Who found it.** A model tester found it.

**How it showed.** The class is HANG, and the trigger is plain use. The gateway that is to go first gets the same release from a package, as on a visit, before it has begun a trial. It reports `running` with the new release. Every other gateway reports `waiting` with "others go first" for good, and `upgrade --status` exits 0. Only a new `upgrade` ends it. That breaks Q28 and Q45. It showed in 3 of 3 plays, and the control passes. The script takes the release's own program from another gateway's slot, in place of a package.
The script is `sluice13_rollout_waits_for_good_for_a_gateway_upgraded_by_hand.py`.

**Cause.** `have_passed` in `crates/node/src/upgrade/office.rs` (line 168) needs `blindmesh-release.txt` from each of the first, and only a trial saves that. The failed read is logged at the debug level, and shown nowhere.

**A fix to try.** Treat one of the first that has had no trial as sluice7 suggests, and choose another. Have `upgrade --status` say, and exit 3, when a test file cannot be read.
