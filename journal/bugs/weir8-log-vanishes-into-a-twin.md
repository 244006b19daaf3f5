# weir8: a deleted log vanished into another gauge's equal table

**Who found it.** A model that attacked the fix.

**How it showed.** North's dry day left the listing in silence.

**Cause.** The fix of rows5 merged a log that grew into any later file of its bytes.

**Fix.** The copy must have the log's name or its time. Otherwise both stay, and S3 refuses the log, since nobody can know.

**Test.** Its script in `testing/known/settled`, which failed before.
