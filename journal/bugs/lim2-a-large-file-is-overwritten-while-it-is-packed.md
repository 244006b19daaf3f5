# lim2: a large file is overwritten while it is packed

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A file of over 16 MiB that is overwritten while it is compressed has that state skipped. It takes plain use.

**What it breaks.** P58 P60.

**A fix to try.** Spool or reflink it. Hash off the scanning thread.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
