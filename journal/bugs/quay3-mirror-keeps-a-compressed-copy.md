# quay3: a mirror kept each compressed copy that had left the listing

**Found by** a model that tested the newest fixes.

**How it showed.** `get -r` said at every run that no other file had the copy's rows, and its folder had them twice.

**Cause.** It looked for the compressed bytes in the log.

**Fix.** `containment.rs` also compares what the copy unpacks to. One that does not unpack to its end is kept.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
