# note25: only sixteen stretches are asked about

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A producer asks about only the last 16 announced stretches of each log, so older losses pass unseen. It takes a rare history.

**What it breaks.** P19 P40.

**A fix to try.** Page through them.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
