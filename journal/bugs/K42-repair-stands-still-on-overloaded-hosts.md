# K42: repair stands still on overloaded hosts

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Repair has stood still on overloaded hosts. It takes an ordinary fault.

**What it breaks.** P19 P98.

**A fix to try.** Hedge a slow fetch after seconds, not eight minutes.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
