# note16: an analyst's heap grows with a file's parts

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** The test of an analyst's memory passes only with a glibc threshold that users do not set; the heap grew from 25 to 45 MiB. It takes plain use.

**What it breaks.** P111.

**A fix to try.** Call `give_back_large_blocks` for analysts.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
