# bank8: two new databases swap cursors for ever

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A logger made two databases in WAL mode, and a look saved both while they were empty. They then got their first readings between the same two looks. Both went on reading as empty until they were closed. The gateway sent two objects at each look, `sync` timed out, and there was no alert.

**Cause.** `find_move` in `watch/matching/following.rs` compares a database's own file, without its `-wal`, with other cursors. Each still had the bytes of the other's last snapshot, so each was taken for the other, moved.

**Not fixed.** A file that is surely still that of its name's cursor should not take the cursor of another inode whose name has just been taken too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
