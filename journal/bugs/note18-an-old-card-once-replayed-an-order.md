# note18: an old card once replayed an order

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** "an old card replays no order" failed once, with no cause shown (K81). It takes a rare history.

**What it breaks.** P108 P133.

**A fix to try.** Repeat under load.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
