# lim4: a database with no journal is saved in mid-commit

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A database with no journal is saved in mid-commit. It takes an ordinary fault.

**What it breaks.** P59.

**A fix to try.** Run `quick_check`, and flag failures.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
