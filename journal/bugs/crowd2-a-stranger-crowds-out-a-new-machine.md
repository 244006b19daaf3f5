# crowd2: a stranger crowds out a new machine

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A stranger crowds out a new machine that dials from its address. It takes a thief or a liar.

**What it breaks.** P14 P85 P97.

**A fix to try.** Share one budget of memory. Shun by proved waste.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
