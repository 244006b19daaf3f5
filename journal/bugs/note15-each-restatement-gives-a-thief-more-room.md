# note15: each restatement gives a thief more room

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Each restatement gives a thief with a member's help more room, so a gateway's memory grows with their square. It takes a thief or a liar.

**What it breaks.** P97 P111.

**A fix to try.** Keep closed records on the card.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
