# lim24: orders stay open to a removed analyst

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Orders given before a removal are never closed to the removed analyst; a guest's `rows` takes column names from a retracted header. It takes a thief or a liar.

**What it breaks.** P29 P93.

**A fix to try.** Judge by the gateway's date too. Rewrap orders.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim24_guest_is_shown_a_retracted_header.py) shows the header. The orders were not played.
