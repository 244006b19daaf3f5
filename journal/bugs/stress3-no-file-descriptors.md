# stress3: a moment without file descriptors stopped a node for good

**Found by** a model that tested limits.

**How it showed.** The node raised `disk_failed`, and refused every save, long after the limit was back.

**Cause.** Syncing a folder opened it first, and any error passed for a failed fsync.

**Fix.** The folders in use are open already, so they are synced through those handles. A key log that cannot be opened for an erasure is tried later.

**Test.** `a_moment_with_too_few_file_descriptors_does_not_stop_later_saves`.
