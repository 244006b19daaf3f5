# probe5: gateway that stands by raises no alert

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway that stands by saves no rows, and nobody is told. `status --check` exits 0.

**What it takes.** A proved release stops starting.

**What it breaks.** P98.

**Cause, from reading that commit.** No alert exists for it, and `packaging/prometheus/alerts.yml:51` leaves out `failing`.

**The first idea.** Raise an alert, and add it to the rule.

**Fix.** Every archive and laptop already holds each gateway's signed report of its upgrade. `status` now derives the alert `release_failing` from those, so there is no new message, state or timer, and the launcher of `2e17df333` raises it too. `/healthz`, `--notify` and the rule `BlindmeshNodeAlert` follow from that. The set of faults on the wire had no bit to spare, and this one is never sent, so its number is 64.

A standby whose fix had been refused, or had gone back, used to report only that. It now goes on reporting `failing`, with the fix's fate as its reason. That part is in the launcher, so a gateway gets it at its next visit. Until then the alert ends once a fix is rolled out, whatever becomes of that, and `upgrade --status` and `no_data` remain.

**Test.** `testing/known/settled/probe5_*.py`.
