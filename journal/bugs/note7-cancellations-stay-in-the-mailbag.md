# note7: cancellations stay in the mailbag

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A removed gateway's cancellations stay in the mailbag for good, and count towards its room. It takes a rare history.

**What it breaks.** P134.

**A fix to try.** Have `Office::cancel` search the drawer.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
