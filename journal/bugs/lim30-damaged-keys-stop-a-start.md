# lim30: damaged keys stop a start

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Both copies of a machine's keys are damaged, or a disk has no free block for its first folder, and it does not start. It takes an ordinary fault.

**What it breaks.** P26.

**A fix to try.** Send from a second outbox.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.

**How far it reaches today.** A machine whose keys and their spare are both damaged does not start.
