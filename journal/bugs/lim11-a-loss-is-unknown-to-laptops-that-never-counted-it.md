# lim11: a loss is unknown to laptops that never counted it

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A machine reports only the loss of copies that it had counted; a write that all archives and announcements lost is unknown to other laptops. It takes an ordinary fault.

**What it breaks.** B12 P18.

**A fix to try.** Let gateways' signed tips raise it everywhere.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
