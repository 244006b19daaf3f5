# disk1: a full gateway did not start again

**Found by** a model that tested failing disks.

**How it showed.** Once its card had refused the first file of another priority, `run`, `sync` and `export` all said that the disk was full.

**Cause.** The refused save left a blank cursor, which each start tried to fill in.

**Fix.** A start passes over an outbox that has no object, if there is no room to open it.

**Test.** `a_full_disk_opens_after_it_has_refused_the_first_save_of_a_priority`.
