# lim10: an older version is read after a card dies

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A loss on a card is unknown to readers until the gateway reports it; a later version that never left gives an older one in silence. It takes an ordinary fault.

**What it breaks.** P40.

**A fix to try.** Keep the doubt until the new card has heard of the old.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.

**How far it reaches today.** The later version never left its gateway. Reads warn if later readings did, unless another card then sends a version of that name.
