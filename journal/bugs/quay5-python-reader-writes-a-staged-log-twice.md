# quay5: the Python reader wrote a staged log twice

**Found by** a model that tested the newest fixes.

**How it showed.** A script kept a log under a `.tmp` name while the next began. `get -r` had it once, and the Python reader twice.

**Cause.** That reader lacked the heirs that begin with an aside file's time and size.

**Fix.** It has them, if they were first saved after the file had lost its name.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
