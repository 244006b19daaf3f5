# K24: the first release's versions go by its clock

**Found by** a model that reproduced the stated limits. The bug is open.

**How it shows.** A gateway of the first release saves a name, and again on a new card whose clock is a day behind. Reads give the older version in silence.

**What was tried.** We made a conflict of a version that ranks lower and has a later position. That found nothing. The two batches had the positions 91,425,791,509,530 and 110,249,535,197,997, and neither named a batch before it. That release begins each card at a random position, even after a sync.

**What is left.** The clock is the only evidence in the batches, so the right answer cannot be had. A reader could refuse every name that two cards of that release have saved. That would stop reads of sound data after an upgrade, until a `settle` for each name, so we did not.
