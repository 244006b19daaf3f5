# helm6: standby fetches a patch on a spent budget

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway fetches a 3 MB patch on a spent budget of 300 kB, and never counts that.

**What it takes.** Three quick power cuts on an upgraded gateway, with a rollout open. That it then stands by is known (lim15).

**What it breaks.** P153, P10, Q143.

**Cause, from reading that commit.** The standby has a `data` folder of its own (`node/src/folder.rs:120`), with neither the count (`budget.rs:188`) nor the orders.

**A fix to try.** Keep the count and the limit in force where both programs read them.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
