# lim16: endless puts keep other commands out

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** 256 runs of `put` with endless input keep all other commands out of a gateway. It takes a rare history.

**What it breaks.** P113.

**A fix to try.** Reserve places.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.

**How far it reaches today.** A gateway serves 256 commands at once, so 256 runs of `put` whose input never ends keep others out.
