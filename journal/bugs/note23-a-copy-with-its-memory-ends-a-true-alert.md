# note23: a copy with its memory ends a true alert

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A machine that is copied with its memory forks within one life, which can end the alert `damaged` for a real loss (the rest of W198). It takes a rare history.

**What it breaks.** P18.

**A fix to try.** Compare ids too.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
