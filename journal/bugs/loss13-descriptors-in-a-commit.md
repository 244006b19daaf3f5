# loss13: a moment without file descriptors stopped a node for good

**How it showed.** A model that attacked the first fixes lowered a gateway's limit for 0.3 s while it stored its copies. It raised `disk_failed`, and refused every save until a restart.

**Cause.** The store queues its changes. If the queued making of a log met `EMFILE`, that file's handle kept the error, and the next commit took it for a failed fsync.

**Fix.** The queue treats a want of descriptors as it does a want of room: the change stays first in line, and the commit is put off (`store/disk/nonblocking/mod.rs`).

**Cost.** The store counts as full for that moment, and `disk_errors` may stand until the same work has succeeded.

**Test.** Its script, which failed before the fix.
