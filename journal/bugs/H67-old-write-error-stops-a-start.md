# H67: a write error from before a kill stopped the next start

**How it showed.** A tester of the core saw a laptop's start fail twice, after block writes had failed and the card was well again. Its fault harness showed it once more in three runs. The start after that succeeded.

**Cause.** Linux tells the next fsync of a file of a write that it dropped, even in another process. A start took that for a disk that is failing now.

**Fix.** The store is opened again, up to four times. A failed fsync drops the file's cache, so it then finds what the disk really has. The outbox syncs its newest log before it reads it. `disk_errors` is raised as before.

**Test.** `a_write_that_the_disk_dropped_before_a_kill_stops_no_start`, of the store and of the outbox, failed without the fix.

**Cost.** One fsync at a producer's start. A disk that does fail is tried five times.

**Attacked.** In a tester's two runs under load, with 67 failed block writes, 54 kills and 58 power cuts on ext4, no start failed once the card was well.
