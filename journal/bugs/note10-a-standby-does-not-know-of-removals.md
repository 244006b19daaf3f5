# note10: a standby does not know of removals

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A standby does not know of removals that were shown ahead of their past, and may begin a trial on a courier's leave; an unknown flag of `run` stops it. It takes a thief or a liar.

**What it breaks.** P150.

**A fix to try.** Read the gateway's `awaited-*` files.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
