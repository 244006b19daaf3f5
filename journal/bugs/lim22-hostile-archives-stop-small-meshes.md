# lim22: hostile archives stop small meshes

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** One archive can stop reads among five or fewer, waste a quarter of a gateway's budget, or hold up repair for minutes; three and a gateway can stop a station's reads or pass the allowance. It takes a thief or a liar.

**What it breaks.** P14 P85 P97.

**A fix to try.** Share one budget of memory. Shun by proved waste.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
