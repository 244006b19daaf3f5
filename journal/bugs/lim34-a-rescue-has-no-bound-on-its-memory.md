# lim34: a rescue has no bound on its memory

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** The memory of `recover read`, and of a laptop that makes its catalog on a full disk, has no bound. It takes plain use.

**What it breaks.** P111.

**A fix to try.** Charge one budget.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
