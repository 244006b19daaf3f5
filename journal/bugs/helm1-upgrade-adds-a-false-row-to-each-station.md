# helm1: upgrade adds a false row to each station

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows STATION/` gives a row that no logger wrote, and three columns ahead of the logger's, with exit 0. With `--since` it exits 3, for good.

**What it takes.** Any trial, even one that is stopped later.

**What it breaks.** P170, P171.

**Cause.** The trial saves `blindmesh-release.txt` among the station's files (`node/src/upgrade/proof.rs:81`).

**Fix.** `rows` leaves that name out of every pattern. `ls` and `get` still have it, since the office checks a trial by it.

**Cost.** None.

**Tests.** `testing/known/settled/helm1_upgrade_adds_a_false_row_to_each_station.py`.
