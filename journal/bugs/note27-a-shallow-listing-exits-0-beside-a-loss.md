# note27: a shallow listing exits 0 beside a loss

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `ls --shallow` exits 0 beside a loss that is not written off. It takes an ordinary fault.

**What it breaks.** P40.

**A fix to try.** Consult the loss logs.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
