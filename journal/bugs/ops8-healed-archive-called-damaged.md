# ops8: `recover read` called a healed archive damaged

**Found by** a model that tested the operator's tools.

**How it showed.** An archive had lost its bucket, and had fetched everything again. Every rescue from it exited 3.

**Cause.** Each missing segment number counted as damage, for ever.

**Fix.** A segment that the archive's index has dropped, and gone on without, is judged by the archive's note of all that it has held. With no such note, or no index, it still counts.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
