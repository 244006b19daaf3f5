# note13: an old seal outlasts its erasure

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** After a lost index or an upgrade, an old seal outlasts its erasure by a whole period; after a power cut the index can name an erased seal. It takes an ordinary fault.

**What it breaks.** P93.

**A fix to try.** Store periods outside the index. Check by sample.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/note13_lost_index_puts_off_an_erasure.py) shows the lost index. The upgrade and the power cut were not played.
