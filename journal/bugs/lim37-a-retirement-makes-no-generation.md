# lim37: a retirement makes no generation

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Retiring a gateway or an archive makes no generation; P76, P80 and P92 were reworded with no mark. It takes plain use.

**What it breaks.** the first wording of P76.

**A fix to try.** Mint again, or mark them.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
