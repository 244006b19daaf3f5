# bank8: two new databases swap cursors for ever

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A logger made two databases in WAL mode, and a look saved both while they were empty. They then got their first readings between the same two looks. Both went on reading as empty until they were closed. The gateway sent two objects at each look, `sync` timed out, and there was no alert.

**Cause.** `find_move` in `watch/matching/following.rs` compares a database's own file, without its `-wal`, with other cursors. Each still had the bytes of the other's last snapshot, so each was taken for the other, moved.

**Fix.** A database that has a `-wal` beside it, and is surely still the file of its name's cursor, is matched with no other cursor by its bytes.

**A wrong first idea.** The finder's page proposed that rule for every file. But `cp level.csv level.csv.1` onto an old copy, and then a truncation, leaves both files on their inodes, and that is a true move.

**Test.** Its script in `testing/known/settled`, which failed before the fix.
