# brook5: two databases on a copied card swap cursors

**Who found it.** A model that tested the clients.

**How it showed.** The logger's folder was copied while the gateway was off. Both databases read as 4,096 bytes, `sync` timed out, and 124 objects were saved in 13 seconds.

**Cause.** The fix of bank8, `has_stayed_with_its_wal` in `watch/matching/following.rs`, needs `is_surely_at`. After a change of inodes the two own files, without their `-wal`, match each other's cursors again.

**Fix.** A file that has commits in a `-wal` beside it takes no cursor by its bytes from a name that another file still has. It may still take one by its inode, or from a name that has gone. To forbid that too would list each database twice that is copied to a new name and opened there.

**Test.** Its script in `testing/known/settled`.

**Cost.** A database is listed twice if it is copied to a new name, written to there and replaced under its old name, all between two looks.
