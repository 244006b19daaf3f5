# note11: diagnose gives nothing

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `diagnose` gives nothing if the gateway refuses the question. It takes a thief or a liar.

**What it breaks.** P130 P139 P140.

**A fix to try.** Ignore descriptions signed after a removal.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/note11_gateway_that_refuses_the_question_gives_no_diagnosis.py) shows it for a gateway that has too many open orders. One whose clock was thirty days ahead did answer.
