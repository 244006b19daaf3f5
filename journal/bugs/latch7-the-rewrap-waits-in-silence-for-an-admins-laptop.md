# latch7: the rewrap waits in silence for an admins laptop

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** The rewrap does not begin while only an analyst's laptop runs. The history stays open to the removed laptop, with no alert, and `status` says to leave a laptop running.

**What it takes.** An admin retires her own laptop. Two concurrent removals do the same.

**What it breaks.** P92.

**Cause.** Only an admin mints, and nothing is rewrapped without a usable generation. Nothing told of that state, and `status` advised any laptop.

**Fix.** Archives and laptops raise `no_key` after ten seconds without a current generation that a laptop has. Its cure, and the line on the rewrap in `status`, name an admin's laptop, whose `sync` mints.
We did not let plain analysts mint. That would change who may sign a record, which earlier releases would refuse, and would let any stolen laptop make a generation for nobody.

**Cost.** One more alert. The rewrap still waits for an admin's laptop, so P92's "any laptop" holds only once a generation exists.

**Tests.** `latch7` in `testing/known/settled`, and `it_is_an_alert_while_no_laptop_has_a_current_key`.
