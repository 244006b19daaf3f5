# heap1: a gateway with tiny files passes 32 MiB

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A gateway with millions of tiny files peaks at 34 MiB. It takes plain use.

**What it breaks.** P111.

**A fix to try.** Profile the second outage.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
