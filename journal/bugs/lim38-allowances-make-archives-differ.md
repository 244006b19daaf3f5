# lim38: allowances make archives differ

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Archives refuse data beyond allowances, fork limits and the suspect cap, so their sets differ. It takes a thief or a liar.

**What it breaks.** B4.

**A fix to try.** Exempt what one honest archive holds.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
