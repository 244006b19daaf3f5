# lim9: deleting unsent files leaves one copy

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `--watch-delete-unsent` leaves the card with the only copy. It takes an ordinary fault.

**What it breaks.** P63.

**A fix to try.** Write parity first.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
