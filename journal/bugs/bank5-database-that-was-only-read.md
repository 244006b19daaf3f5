# bank5: a database that was only read waited for ever

**Found by** a model that attacked the watcher's fixes. It was a regression from left19's fix.

**How it showed.** Somebody read a finished database in WAL mode. From then on each `sync` said that a file was not saved yet, and `--watch-delete` never deleted it.

**Cause.** A reader makes an empty log, and removes it with no checkpoint. The watcher took that for a log whose commits had gone.

**Fix.** The cursor notes the database's own time only beside a log that has a commit.

**Test.** Its script, which failed before the change.
