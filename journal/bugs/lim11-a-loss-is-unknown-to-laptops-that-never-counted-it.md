# lim11: a loss is unknown to laptops that never counted it

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A machine reports only the loss of copies that it had counted; a write that all archives and announcements lost is unknown to other laptops. It takes an ordinary fault.

**What it breaks.** B12 P18.

**A fix to try.** Let gateways' signed tips raise it everywhere.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim11_loss_is_unknown_to_a_laptop_that_never_counted_it.py) shows it: the laptop that had counted the write raises `below_three` and syncs, and another reads the older version in silence.
