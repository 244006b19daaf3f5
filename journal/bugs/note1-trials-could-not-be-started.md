# note1: trials could not be started

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** At the brief's size, both upgrade trials ended with "could not be started"; the cause is a guess. It takes plain use.

**What it breaks.** P151.

**A fix to try.** Replay as root under a group-writable folder. Report the reason.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
