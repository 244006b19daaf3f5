# disk10: one bit in the count of spending silenced a gateway

**Found by** a model that tested failing disks.

**How it showed.** 1.2 MB of 8 read as 9.2, and `verify` exited 0.

**Cause.** The file had no checksum.

**Fix.** It is one of the store's small files now, which have two copies. The old file is taken over.

**Test.** `rot_in_the_count_changes_nothing_and_is_found`. The tester's script looks for the old file, and so no longer runs.
