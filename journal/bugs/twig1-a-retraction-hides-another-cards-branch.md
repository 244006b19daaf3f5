# twig1: a retraction hides another card's branch

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Retracting a log also hides another card's branch of it. It takes plain use.

**What it breaks.** P44.

**A fix to try.** Cut the rows, as `rows` does. Retract by branch.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
