# helm5: stopped release passes its trial

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway passes its trial after `upgrade --stop` has reached the archives, and keeps the stopped release for good. Its link works.

**What it takes.** A quiet gateway with `sync-interval = "6h"`, whose idle connection has ended. Six with the default went back.

**What it breaks.** P154.

**Cause, from reading that commit.** One call at the trial's start is enough for `Works` (`node/src/upgrade/proof.rs:77`).

**A fix to try.** Require a fresh call, or a courier's file, just before the pass.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
