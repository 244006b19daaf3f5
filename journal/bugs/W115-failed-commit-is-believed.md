# W115: after a failed commit of its catalog, a laptop gave the older version in silence

**How it showed.** A tester of the core found it, with a program that makes a disk's calls fail at random. One write of the catalog failed as a version arrived, and so did the read that followed.
`get` then gave the older version with no warning, until another batch came. `313f794` is right under the same fault, so [W09](W09-page-checksums.md)'s fix had brought this.

**Cause.** That fix reports every failed read as damage. SQLite drops its cache only if a rollback meets an error of the disk, and not damage. So the writer went on believing its uncommitted cursor, and found nothing to do.

**Fix.** No connection is used again after it has failed. That holds for the catalog's writer (`indexer.rs`), and for the pins' database, which has the same layer. Readers' connections were dropped already.

**Test.** `a_version_whose_commit_to_the_catalog_failed_is_read_once_the_disk_is_well` got the older version without the fix. The pins' case has not been shown, and has no test.

**Cost.** None.

**Attacked.** A developer who had not written it played 94 random histories on real processes: 24 of the tester's own, 30 that failed only the catalog's calls, and 40 that failed those of the pins' database, and read offline after each `sync` that succeeded.
None gave an older version, or lacked a pinned one. By reading, the pins kept a connection whose second try had failed, after a mending. That is now dropped too. It has not been shown, and has no test.
