# dusk3: a thief's floods pass a gateway's memory

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A thief's floods take a gateway to 47-69 MiB. It takes a thief or a liar.

**What it breaks.** P97 P111.

**A fix to try.** Keep closed records on the card.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
