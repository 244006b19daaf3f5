# rows11: a log that only grew was a conflict after its clock went back

**Who found it.** A model that attacked the first fixes.

**How it showed.** `get` exited with 3 after a card was put back.

**Cause.** Since K15, a shorter file with a later time may have been cut back.

**Fix.** That doubt ends if the shorter file grew, and its part before the last has a later time too. The logger would then have had to write the same rows again, bit by bit. If the clock went back by less than that, the two histories are alike, and it is still a conflict.

**Test.** Its script in `testing/known/settled`, which failed before.
