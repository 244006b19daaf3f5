# helm12: gateway with no running node holds up a rollout

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The whole rollout waits for good for a gateway that can never switch. That says it waits for a quorum, and `upgrade --status` exits 0.

**What it takes.** A gateway that only runs `put` and `sync` was among the last heard from.

**What it breaks.** Q28, Q45.

**Cause, from reading that commit.** It needs a running node to switch (`node/src/upgrade/gateway.rs:265`), but neither `need.rs:74` nor `office.rs:200` knows that.

**A fix to try.** Report `refused`, and do not choose it to go first.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
