# W155: while the last archive that knew of a file was stopped, reads said "not found"

**How it showed.** A tester who attacked the fix of [L27](L27-remove-of-the-last-that-knows.md) found it, on real processes. Two holders of a file were emptied, and the third could not read its copy. The two became whole from its list.
Reads warned while it ran. Once it was stopped they said "not found", and `remove` took it without `--force`.

**Cause.** It told only readers what it lacked, and nobody remembered that.

**Fix.** It tells the other archives too, in each heartbeat, so an archive has that as soon as it has the list from which it becomes whole (`follower/lacks.rs`). They keep it on their disks, and pass it on in its name.
A read or a `remove` heeds that if it does not hear the archive itself. It ends with that archive's next heartbeat, or its removal. If only one archive passes it on, a read names that one too, since it could have made it up.

**Test.** `what_only_one_archive_knows_of_is_not_forgotten_while_that_is_stopped` was told "not found" without the fix.

**Cost.** Two trailing fields, which are sent only while something is lost, and one small file. An archive that invents a lack ([A17](A17-invented-lack-names-nobody.md)) no longer ends the warning by going dark.

**Limits.** About 256 stretches are passed on, as a reader takes 1,024 from the archive itself. If the third holder is emptied too, all three have lost their disks, and no machine knows of the file.

**Attacked.** An archive of 313f794 among the others took the longer heartbeats with no complaint, and a laptop of this build warned. One of 313f794 says "not found", since it knows of no lacks.
If that archive is stopped within a heartbeat of its `write-off`, the warning stays until it is back. While it was indexing, reads were silent: [W172](W172-last-knower-is-indexing.md).
