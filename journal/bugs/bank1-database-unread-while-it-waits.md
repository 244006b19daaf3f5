# bank1: a database was not read while its snapshot waited

**Found by** a model that attacked the watcher's fixes. It was a regression.

**How it showed.** A small database waited behind a large recording. Its logger replaced the readings every five seconds, and the second batch was in no file and no version. Nothing said so.

**Cause.** The fix of gate17 let snapshots take turns with other large pieces. Later commits waited for the one that was kept, however long the files ahead of it took.

**Fix.** That part was undone, so a snapshot is packed at once again. A limit on size was weighed, but it would have left the loss in large databases.

**Cost.** [gate17](gate17-large-file-stops-looks.md) is open again for large databases.

**Test.** Its script, which failed before the change.
