# sill2: copied database with a commit is listed twice

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** A database that is put away by copying is listed twice, in silence, if the copy has a commit in its write-ahead log at the next look.

**Cause.** It breaks Q224. `Matcher::candidates` in `watch/matching/following.rs` rules out a move to any file whose `-wal` has a commit.

**Not fixed.** The move could be allowed if the database that has gone had rows in its own file, and the copy still has those.

**Test.** Its script in `testing/known/bugs`.

## Mended

The move is now allowed if the copy has a new name, and the database that has gone had rows.
