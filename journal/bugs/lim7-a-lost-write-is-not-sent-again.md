# lim7: a lost write is not sent again

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A lost write is not sent again by courier, nor while an archive that pledged it is dark. It takes an ordinary fault.

**What it breaks.** P6 P19.

**A fix to try.** Export the copy. Resend after a day's darkness.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
