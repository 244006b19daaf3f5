# alder2: gateways with no node take turns to go first

**Who found it.** A model tester.

**How it showed.** The class is HANG, and it takes only plain use. Two gateways sync by a timer, with no running node, and were heard from more lately than a third, whose node runs. With `--first 1`, the two hand the first place to each other at each of the laptop's syncs, and the third is never tried. Each turn signs another rollout. It ends only if the laptop happens to choose while the third is the last heard. It breaks what docs/UPGRADES.md says of a refusal, and is what the fix of helm12 leaves. It showed in each of the plays, and the control, with one such gateway, passed. With `2e17df333` the rollout also waits, as helm12 says, but signs nothing more.

**Cause.** `next_step` in `crates/node/src/upgrade/need.rs` gives this refusal only after `may_run`. So a gateway that has lost the first place reports `waiting` again, and `in_place_of_refusers` may choose it again.

**Fix.** A gateway that has its patch, and syncs with no node, reports `refused` whether or not it is to go first. So it is chosen at most once.

**Cost.** `upgrade --status` shows such a gateway as trouble before its turn has come.

**Test.** `alder2` in `testing/known/settled`.
