# loss9: a small change to a large unsent file was refused

**How it showed.** A model that attacked the first fixes changed three bytes of an unsent file of 35 MB, with 25 MB free. The save failed as "disk full".

**Cause.** [A delta needs a second copy of its unsent base](../safe-deltas.md). With no room for that, the file went whole, which takes as much room.

**Fix.** The gateway first drops spare copies to make room for the second copy. If it still has none, the delta rests on the one copy. The choice there is between that and no save at all.

**Cost.** On such a card, damage to the base costs its deltas too. A much shorter file that is like the base could have gone whole, but a stream's length is not known when the base is chosen.

**Test.** Its script.
