# note8: a cancellation leaves an order standing

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** After 64 later orders, a cancellation may leave the replaced order standing at a gateway that is out. It takes a rare history.

**What it breaks.** P134.

**A fix to try.** Have `Office::cancel` search the drawer.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
