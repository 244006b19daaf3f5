# late3: a picture that grew lost its name to the next

**Who found it.** A model that attacked the first fixes.

**How it showed.** Monday's picture was listed under Tuesday's name, since both ended alike.

**Cause.** One kilobyte stood for the whole file.

**Fix.** Now [a file is known by its records](../records-not-bytes.md). Without the inode, a changed file is followed only into one that has all its bytes after the first 4 kB.

**Test.** Its script in `testing/known/settled`, which failed before.
