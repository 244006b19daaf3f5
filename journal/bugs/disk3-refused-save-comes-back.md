# disk3: a refused save came back as another disk's version

**Found by** a model that tested failing disks.

**How it showed.** An fsync and then a truncation failed. The name was saved again after a restart, and `get` exited 3 with a conflict.

**Cause.** The record stayed in the log and was sent, but the next life did not name it.

**Fix.** A save whose fsync has failed enters the trail too.

**Test.** `the_next_life_names_a_save_that_a_failed_fsync_may_have_left_in_the_log`.
