# note14: rewraps go unchecked in year ten

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** In year ten with shares, laptops cannot check all rewraps in their week. It takes an ordinary fault.

**What it breaks.** P93.

**A fix to try.** Store periods outside the index. Check by sample.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
