# note26: an upgrade confirms waiting deltas unchecked

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** An upgrade counts a delta that was waiting as confirmed, with no check of its bases. It takes an ordinary fault.

**What it breaks.** P5 P30.

**A fix to try.** Keep deltas until their bases have receipts.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
