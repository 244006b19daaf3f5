# helm16: stop that waits on a laptop stops nothing

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `upgrade --stop` exits 0, says that gateways on trial go back and that the stop "is sent at the next sync". The trial goes on after that sync. The only hint is "Stopped 0 rollouts".

**What it takes.** A second admin's laptop has no link just then, and has not heard of the rollout.

**What it breaks.** P154.

**Cause, from reading that commit.** A stop names only the rollouts that the laptop knows (`node/src/upgrade/office.rs:118`).

**The first idea.** Fail if the laptop could not catch up.

**Fix.** A stop that is given without having caught up still stops the rollouts that the laptop knows of. But it says that any other goes on, has `stop_may_miss` in its JSON, and exits with 3.

**What lost.** A stop could name every admin with the present time, and so cover rollouts that it has not seen. Rollouts are numbered by their admins' clocks, so one wrong clock would then stop another admin's rollouts for years. Old gateways also match a stop to one exact number.

**Test.** `testing/known/settled/helm16_*.py`.
