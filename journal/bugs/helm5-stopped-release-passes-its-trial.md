# helm5: stopped release passes its trial

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway passes its trial after `upgrade --stop` has reached the archives, and keeps the stopped release for good. Its link works.

**What it takes.** A quiet gateway with `sync-interval = "6h"`, whose idle connection has ended. Six with the default went back.

**What it breaks.** P154.

**Cause, from reading that commit.** One call at the trial's start is enough for `Works` (`node/src/upgrade/proof.rs:77`).

**The first idea.** Require a fresh call, or a courier's file, just before the pass.

**Fix.** Once its label shows that the hour has run, the program asks the archives for their rollouts, and says `Works` once, just after three have answered. If none answers, a courier's file that came during the trial serves instead. [The design](../trials-and-standbys.md#the-last-word-before-a-pass) has the options. It is all in the program on trial, so it holds for the first upgrade from `2e17df333`.

**Cost.** A trial makes one more call to three archives, and takes up to five minutes longer, since that is how often the launcher notes its time.

**Test.** `testing/known/settled/helm5_*.py`.
