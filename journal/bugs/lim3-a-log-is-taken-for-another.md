# lim3: a log is taken for another

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** An undated log that replaces another and begins with the same bytes is taken for the same log; a deleted log is taken for moved if another gauge's equal table appears. It takes plain use.

**What it breaks.** P60.

**A fix to try.** Believe inodes and birth times before bytes.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
