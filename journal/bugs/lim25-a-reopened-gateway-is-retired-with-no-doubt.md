# lim25: a reopened gateway is retired with no doubt

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** After `close --undo --offline`, the office can retire a gateway that has unsent data, with no doubt. It takes plain use.

**What it breaks.** B16.

**A fix to try.** Refuse without `close` or `--force`. Take a retired gateway's backlog.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
