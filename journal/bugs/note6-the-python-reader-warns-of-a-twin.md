# note6: the Python reader warns of a twin

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** The Python reader still warns of a twin that the program leaves out. It takes a rare history.

**What it breaks.** P48.

**A fix to try.** Port the rule.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
