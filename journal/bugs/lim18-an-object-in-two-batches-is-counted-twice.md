# lim18: an object in two batches is counted twice

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** With two archives in reach, an object in two batches is counted twice, and as below three (added after a failing run). It takes an ordinary fault.

**What it breaks.** P13.

**A fix to try.** Let `repeated` count our own index as a witness.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
