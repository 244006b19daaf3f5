# helm14: gateway on trial shows as unheard

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway that is on trial and in touch shows as `unheard`.

**What it takes.** The same release is given to a few stations, then to `'*'`, as the handbook suggests.

**What it breaks.** Q45.

**Cause, from reading that commit.** It reports the first attempt (`node/src/upgrade/need.rs:51`), and `overview.rs:101` wants the newest.

**The first idea.** Compare serials for a trial.

**Fix.** A report of a trial counts for any rollout of the same serial, since the trial goes on under that.

**Test.** `testing/known/settled/helm14_*.py`.
