# lazy8: a pin of an old card's file kept nothing

**Found by** a model that tested lazy laptops.

**How it showed.** `pin` of a listed name with a `~` exited 0, and said that no name starts so.

**Cause.** The keeper made aside names by a rule of its own, which knew neither branches nor files that were put.

**Fix.** It now asks `naming` for each tag that the object can have.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
