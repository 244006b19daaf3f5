# note12: a wait is refused late among many archives

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Beside silent archives, a wait's refusal takes over 30 s longer among 120. It takes a thief or a liar.

**What it breaks.** P14 P113.

**A fix to try.** Bound the time without verified progress.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
