# rows2: each backup of a database stayed listed

**Who found it.** A model that attacked the first fixes.

**How it showed.** Five backups, renamed into place while the gateway was off, were five files, and S3 refused three.

**Cause.** With another inode and no look, nothing showed that they were one database.

**Fix.** Now [a file is known by its records](../records-not-bytes.md). One whose tables each begin with all the earlier rows is a later version for sure.

**Test.** Its script in `testing/known/settled`, which failed before.
