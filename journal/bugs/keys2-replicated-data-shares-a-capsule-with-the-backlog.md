# keys2: replicated data shares a capsule with the backlog

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A stolen gateway and laptop open replicated data that shares a capsule with the backlog or the next save. It takes a thief or a liar.

**What it breaks.** P70.

**A fix to try.** Give each log its own chain.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/keys2_replicated_data_shares_a_capsule_with_the_backlog.py) shows it for a backlog. The next save was not played.
