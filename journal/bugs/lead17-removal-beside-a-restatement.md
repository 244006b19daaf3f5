# lead17: a removal beside a restatement made a whole history suspect

**How it showed.** A model that followed other testers' leads found it. The removal held, and what it trusted did not.

**Cause.** That of [keys9](keys9-restatement-voids-staying-admins.md).

**Fix.** The same: the seat counts whether or not the restatement had seen the record.

**Cost.** None.

**Test.** `a_restatement_keeps_the_decisions_of_an_admin_whose_appointer_has_left` has both orders.
