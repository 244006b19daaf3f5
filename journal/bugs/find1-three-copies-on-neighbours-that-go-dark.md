# find1: three copies on neighbours that go dark

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Neighbouring archives with no site can have all three copies, and reads are refused while they are dark. It takes an ordinary fault.

**What it breaks.** P161 B12.

**A fix to try.** Resend what no live archive has, as 412e7ab7 did.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
