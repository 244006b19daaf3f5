# rows6: a restored card listed a database twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** The old card's last snapshot stayed aside, and S3 refused it.

**Cause.** A gateway's word that it overwrote a file counts only for files of its own disk.

**Fix.** [A file is known by its records](../records-not-bytes.md), by readers too. A database leaves the listing if the first that another disk saved under its name has every row of it. The first is asked and not the latest, so that the answer is found once.

**Test.** Its script in `testing/known/settled`, which failed before.

**Cost.** One listing fetches both. A database of over 128 MiB, or one that lost a row meanwhile, stays listed.
