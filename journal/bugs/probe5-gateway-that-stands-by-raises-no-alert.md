# probe5: gateway that stands by raises no alert

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway that stands by saves no rows, and nobody is told. `status --check` exits 0.

**What it takes.** A proved release stops starting.

**What it breaks.** P98.

**Cause, from reading that commit.** No alert exists for it, and `packaging/prometheus/alerts.yml:51` leaves out `failing`.

**A fix to try.** Raise an alert, and add it to the rule.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
