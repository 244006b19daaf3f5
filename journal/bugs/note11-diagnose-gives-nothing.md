# note11: diagnose gives nothing

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `diagnose` gives nothing if the gateway refuses the question. It takes a thief or a liar.

**What it breaks.** P130 P139 P140.

**A fix to try.** Ignore descriptions signed after a removal.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
