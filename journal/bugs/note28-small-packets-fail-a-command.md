# note28: small packets fail a command

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A laptop's single command fails on a path that drops packets below 1,280 bytes; the budget leaves out lookups of names. It takes a rare history.

**What it breaks.** P10 P14.

**A fix to try.** Race no rival while copies leave. Store the segment size.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
