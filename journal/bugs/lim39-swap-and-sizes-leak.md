# lim39: swap and sizes leak

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Swap, free blocks and `row-times` keep keys, names or hashes; packed sizes leak contents. It takes a thief or a liar.

**What it breaks.** P68 P73 P74.

**A fix to try.** Lock memory, key the hashes, and pad.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
