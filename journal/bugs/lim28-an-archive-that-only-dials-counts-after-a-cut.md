# lim28: an archive that only dials counts after a cut

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** An archive that only dials may still count as answering for 30 s after it is cut off. It takes an ordinary fault.

**What it breaks.** P31.

**A fix to try.** Probably ended by quorums. Test it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
