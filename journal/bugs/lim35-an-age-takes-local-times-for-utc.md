# lim35: an age takes local times for UTC

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `rows` takes a time with no zone for UTC under an age such as `7d`, and `rows --follow` keeps no place. It takes plain use.

**What it breaks.** P171 P43.

**A fix to try.** Demand `--zone`. user36's proof convinces.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
