# lim23: a stolen gateway keeps orders back

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A stolen gateway keeps orders from its replacement, even after its removal, and holds back a rollout. It takes a thief or a liar.

**What it breaks.** P130 P139 P140.

**A fix to try.** Ignore descriptions signed after a removal.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
