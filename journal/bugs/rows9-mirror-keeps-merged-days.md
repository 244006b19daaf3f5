# rows9: a mirror kept the days that an earlier release had merged

**Found by** a model that attacked the first fixes.

**How it showed.** After the advised `settle`, `get -r` kept each day, and said that no other file had its rows.

**Cause.** An earlier release's marker names no file, so the mirror compared its copy with none.

**Fix.** It is given the 64 files that the gateway wrote nearest to the marker. That guess is harmless, since the mirror deletes a copy only if its own copies of those have every row.

**Test.** Its script in `testing/known/settled`.

**Cost.** Until the `settle`, the days are still there twice, with a warning.
