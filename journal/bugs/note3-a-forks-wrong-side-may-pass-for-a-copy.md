# note3: a fork's wrong side may pass for a copy

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** After `last3`, the wrong side of a fork could have let an archive's removal through too soon; never tried. It takes an ordinary fault.

**What it breaks.** P27.

**A fix to try.** Write that test.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
