# W111: an earlier release's loss is missed

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A loss that `313f794` reported can be missed by a laptop's read. It takes a rare history.

**What it breaks.** P40.

**A fix to try.** Add it to the roll call.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
