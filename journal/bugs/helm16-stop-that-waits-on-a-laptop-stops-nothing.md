# helm16: stop that waits on a laptop stops nothing

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `upgrade --stop` exits 0, says that gateways on trial go back and that the stop "is sent at the next sync". The trial goes on after that sync. The only hint is "Stopped 0 rollouts".

**What it takes.** A second admin's laptop has no link just then, and has not heard of the rollout.

**What it breaks.** P154.

**Cause, from reading that commit.** A stop names only the rollouts that the laptop knows (`node/src/upgrade/office.rs:118`).

**A fix to try.** Fail if the laptop could not catch up.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
