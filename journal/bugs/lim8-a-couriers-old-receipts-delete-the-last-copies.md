# lim8: a courier's old receipts delete the last copies

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A courier's receipts that left the office before the archives lost the data make the gateway delete its last copies. It takes an ordinary fault.

**What it breaks.** B16 P66.

**A fix to try.** Keep copies for one more trip, room permitting.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
