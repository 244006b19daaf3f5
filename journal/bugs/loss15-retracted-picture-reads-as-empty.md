# loss15: a retracted picture that was renamed read as empty

**Found by** a model that attacked the first fixes.

**How it showed.** `get` of the new name exited 0 with no bytes.

**Cause.** A renaming is a new, empty part, which no retraction names.

**Fix.** A name is hidden if it ends with an empty part, and all its bytes are retracted. We did not retract the whole file instead, since that would hide any rows that it gets later.

**Test.** Its script in `testing/known/settled`.

**Cost.** An earlier version of the new name does not take its place.
