# disk9: A bad inode of `data/watch` stopped all saving

A model that tested disks found it. No row was saved again.

**Cause.** That folder had no stand-in.

**Fix.** It uses `stand_in::in_use`, as the others do.

**Cost.** The watched files are saved again once.

**Test.** The bug's script.
