# helm11: removal plan omits orders and rollouts

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The plan of `remove` lists none of an admin's orders, which then end even with `--keep-deeds`. A held-back film goes by radio, over the lapsed budget. That orders end is documented, but the plan is said to list what ends.

**What it takes.** Removing the admin who gave them.

**What it breaks.** Q212.

**Cause, from reading that commit.** The plan has only roster records (`node/src/admin/deeds.rs:19`).

**A fix to try.** List open orders and rollouts, and give them again under `--keep-deeds`.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
