# lim15: power cuts make a gateway stand by

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Three power cuts in a row make a sound gateway stand by, and its watched folder is not scanned meanwhile. It takes an ordinary fault.

**What it breaks.** P58.

**A fix to try.** Count only starts within one boot.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
