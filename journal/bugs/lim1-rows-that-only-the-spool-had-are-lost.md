# lim1: rows that only the spool had are lost

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Rows that only the spool had at a restart are lost if their log is begun again before the next scan. It takes an ordinary fault.

**What it breaks.** P58.

**A fix to try.** Make the spool durable.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
