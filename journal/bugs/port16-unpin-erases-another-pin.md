# port16: `unpin` of a live log erased an earlier file that had its own pin

**Found by** a model that tested the clients.

**How it showed.** `pin level~KEY.csv` exited 0. After `unpin level.csv`, that month could not be read with no link.

**Cause.** A part was filed under its aside name only if no pin covered its label's name.

**Fix.** It is filed under each name that has a pin.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
