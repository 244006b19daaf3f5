# lim12: conflicts outlast the next write

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Some conflicts outlast the next write, until `settle`; after a loss, a new card's saves stay in doubt. It takes an ordinary fault.

**What it breaks.** B14 P38.

**A fix to try.** Count `prev` as proof among trusted batches (experiments/reads/prev-as-proof.patch).

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim12_new_cards_save_stays_in_doubt_after_a_loss.py) shows the new card's save. Two cards that had added different rows to one watched log, dated or not, gave no lasting conflict.
