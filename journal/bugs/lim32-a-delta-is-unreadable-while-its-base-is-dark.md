# lim32: a delta is unreadable while its base is dark

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A delta whose base is in no archive in reach reads only once that is back; a power cut takes a delta's memo. It takes an ordinary fault.

**What it breaks.** P5 P30.

**A fix to try.** Keep deltas until their bases have receipts.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim32_delta_is_unreadable_while_its_base_is_dark.py) shows the deltas that do not read, of which `sync` does tell. The power cut was not played.

**How far it reaches today.** If no archive in reach has the version that a delta builds on, the whole file is sent. That delta reads only once that version is back.
