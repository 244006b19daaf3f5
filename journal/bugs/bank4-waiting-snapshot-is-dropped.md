# bank4: a waiting snapshot was dropped when its database was made again

**Found by** a model that attacked the watcher's fixes. It was a regression.

**How it showed.** A snapshot waited behind a recording. The logger committed once more, deleted the database and made it again. All 8,100 readings were lost, in silence.

**Cause.** The waiting snapshot fitted neither the deleted file, which had been written since, nor the new one.

**Fix.** Snapshots no longer wait, as [bank1](bank1-database-unread-while-it-waits.md) tells.

**Test.** Its script, which failed before the change.
