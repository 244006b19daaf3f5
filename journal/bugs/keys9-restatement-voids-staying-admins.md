# keys9: a restatement voided the decisions of an admin who stayed

**How it showed.** A model that tested membership, keys and orders found it. Her vouching, her guest and her librarian all ended.

**Cause.** The restatement left out the admin who had once appointed her, and so voided that appointment.

**Fix.** For a decision, a seat as an admin does as well as an appointment in its past. Admissions go by the old rule, so nobody is in or out who was not. The Python reader does the same.

**Cost.** Decisions that an earlier restatement ended count again after the upgrade.

**Test.** `a_restatement_keeps_the_decisions_of_an_admin_whose_appointer_has_left`.
