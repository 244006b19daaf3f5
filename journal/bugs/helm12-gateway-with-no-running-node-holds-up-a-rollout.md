# helm12: gateway with no running node holds up a rollout

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The whole rollout waits for good for a gateway that can never switch. That says it waits for a quorum, and `upgrade --status` exits 0.

**What it takes.** A gateway that only runs `put` and `sync` was among the last heard from.

**What it breaks.** Q28, Q45.

**Cause, from reading that commit.** It needs a running node to switch (`node/src/upgrade/gateway.rs:265`), but neither `need.rs:74` nor `office.rs:200` knows that.

**The first idea.** Report `refused`, and do not choose it to go first.

**Fix.** A gateway that has its patch, and syncs with no running node, reports `refused`. Our first try also refused at an `import` or a `status` on a gateway that was merely stopped, which a test of couriers caught. The admin's laptop then signs the rollout again with another gateway in the place of each of the first that refuses, whatever its reason. A refusal says nothing against the release, and one that goes back still holds up the rest.

**Test.** `testing/known/settled/helm12_*.py`.
