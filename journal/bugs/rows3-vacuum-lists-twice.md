# rows3: a `VACUUM` listed a database twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** Each `VACUUM` of a database with a write-ahead log left one more copy listed.

**Cause.** One that had lost a quarter of its length was taken for another.

**Fix.** Now [a file is known by its records](../records-not-bytes.md), whatever its length.

**Test.** Its script in `testing/known/settled`, which failed before.
