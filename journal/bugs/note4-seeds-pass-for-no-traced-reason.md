# note4: seeds pass for no traced reason

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Seeds of the loggers' model that showed a lost or doubled row pass for no traced reason (10018741 and four more of long1). It takes plain use.

**What it breaks.** P58.

**A fix to try.** Write those histories out, since seeds change their stories.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
