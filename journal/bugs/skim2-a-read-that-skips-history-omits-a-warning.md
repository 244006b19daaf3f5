# skim2: a read that skips history omits a warning

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A read that skips history warns of a conflict but not of a loss (seed 132001227). It takes an ordinary fault.

**What it breaks.** P40.

**A fix to try.** Read whole any station with a fork and a loss.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
