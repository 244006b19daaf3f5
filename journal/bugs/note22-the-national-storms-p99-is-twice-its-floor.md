# note22: the national storm's p99 is twice its floor

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** The national storm's p99 got worse, to 2.09 times its floor, and its archives once peaked at 341 MiB. It takes plain use.

**What it breaks.** Its goal.

**A fix to try.** Spare the fast archives' processors.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
