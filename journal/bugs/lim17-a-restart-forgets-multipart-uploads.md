# lim17: a restart forgets multipart uploads

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A restart forgets multipart uploads, and `CompleteMultipartUpload` cannot then be repeated. It takes an ordinary fault.

**What it breaks.** P54.

**A fix to try.** Store completed ids.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
