# brook6: a new database takes another's cursor

**Who found it.** A model that tested the clients.

**How it showed.** north.db's first 100 readings were in north.db and in a lasting name beside it.

**Cause.** `Matcher::candidates` in `watch/matching/following.rs` lets a new file take a cursor whose empty snapshot equals its own file without the `-wal`. The fix of bank8 guards only files that have a cursor. Why the next version is then listed apart was not traced.

**Fix.** That of [brook5](brook5-copied-databases-swap-cursors.md).

**Test.** Its script in `testing/known/settled`.
