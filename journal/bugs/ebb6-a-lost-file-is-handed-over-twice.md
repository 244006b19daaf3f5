# ebb6: a lost file is handed over twice

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Over a very slow proxy a lost file is handed over twice. It takes a rare history.

**What it breaks.** P10 P14.

**A fix to try.** Race no rival while copies leave. Store the segment size.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
