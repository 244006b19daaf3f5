# brook16: a database that is put away by copying is listed twice

**Who found it.** A model that tested the clients.

**How it showed.** The first day was in `old.db` and under a lasting name, with no warning. It is a regression of the fix of brook5 and brook6.

**Cause.** `has_a_wal && self.replaced.contains` in `watch/matching/following.rs` rules the copy out, though a reader's `-wal` is empty.

**Fix.** Only a `-wal` with a commit rules a move out, as the finder of brook5 had proposed.

**Test.** Its script in `testing/known/settled`.
