# dark3: an outage of a bucket's data disk was taken for rot, for good

**Who found it.** A model that attacked the fixes.

**How it showed.** Garage's data folder was away for 25 s. The archive withheld an intact file until it was restarted.

**Cause.** Garage keeps small objects with its metadata, so it still gave the landmark, and the fix for spec1 called the block rotten. The short block was cached, and each retry kept it there.

**Fix.** A block that came short leaves the cache after ten seconds, however much it is used.

**Cost.** During such an outage the archive still raises `damaged`, and not `cold_store_down`. The last block of a file is fetched again if it is read for longer than ten seconds.

**Test.** The script in `testing/known/settled`, which failed before.
