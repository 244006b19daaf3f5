# left14: retiring an unclosed gateway strands its files

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `remove --not-stolen` of a gateway that is not closed strands its unsent files; reads only warn. It takes plain use.

**What it breaks.** B16.

**A fix to try.** Refuse without `close` or `--force`. Take a retired gateway's backlog.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
