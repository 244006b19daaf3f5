# probe13: archive that catches up silences prometheus on overdue stations

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** No Prometheus rule fires for a station that stops sending.

**What it takes.** One scraped archive is catching up, as on a new disk.

**What it breaks.** P103, Q277.

**Cause, from reading that commit.** `crates/frontends/src/dashboard/metrics.rs:130` gives 0 for "not known", and `alerts.yml:44` takes the `min`.

**The first idea.** Leave the series out while the node cannot judge.

**Fix.** `blindmesh_station_overdue` is left out while the station's state is not known, or the node is not in touch with the others. A verdict of overdue, and a rest that an operator has given, are still exported.

**Test.** `testing/known/settled/probe13_*.py`, which runs the shipped rules under promtool.
