# lim13: a restart cuts off a put

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A restart (an upgrade's too) cuts off a `put`, and fails a `put --wait` whose data is saved. It takes plain use.

**What it breaks.** P109 P3.

**A fix to try.** Have waits reconnect. Let the stand-in become the node.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
