# W52: an archive that was admitted in a split hid replicated writes

**How it showed.** A tester of the core found it, on real processes. Two of seven archives were cut off with an admin, who admitted an eighth there, and writes were replicated on those three.
A laptop with the other five counted two dark. It gave the older version and "not found", and S3 gave 200 and 404. The same happened with three archives, to a laptop that reached only the one that was being replaced.

**Cause.** A reader counts the dark among the archives that it knows of. A new archive's receipt counted at once, though only two of those knew of it. An archive's `sync` counts in the same way.

**Fix.** An archive signs nothing until it is *established*: three established archives have its admission, or all that were admitted before it do (`holder/newcomers.rs`, which has the proof). So newcomers cannot
establish each other. Archives remember who is established and tell each other, so an empty disk or a dark elder costs nothing later. An archive that has data and no such file signed under an earlier build, and goes on.

**Test.** `a_new_archive_signs_nothing_while_a_reader_could_vouch_without_having_heard_of_it` saw the write replicated without the fix. `new_archives_do_not_establish_each_other`,
`an_established_archive_signs_after_losing_its_disk_though_all_restart_and_one_stays_dark` and `an_archive_that_signed_under_an_earlier_build_goes_on_and_one_that_has_only_fetched_does_not` came with the rule.
In both scripts that showed the bug, the small side now calls nothing replicated. The simulator admits no honest archive in a split. A thief's archives there ignore the rule (`signs_at_once`), as real ones could, so they sign as they did before.

**Cost.** Availability. Where two of three archives are left, a replacement fetches, but signs only once the third is back or removed. A mesh whose archives were admitted one by one replicates nothing until its first three have
started, or been removed. `holders_dark` names them. The protocol's revision 2 adds `Established`, and archives keep `data/files/established`.

**Limits.** An archive of an earlier build still signs at once. A hostile archive can say that a newcomer is established, as it could hide the admission from a reader.

**No fix is possible** of what is left. An admin may remove archives that are only cut off, until fewer than three of the old ones stay, and those establish a newcomer. Take a laptop that reaches only a removed one, in a mesh of three.
In one history the other two are dead, and P34 says that the read must be answered. In the other they have replaced this archive, and P32 says that it must not. The laptop and the archive have had the same messages in both.
The other side cannot wait instead, since a dead archive has to be replaceable. The script in `testing/known` shows the second history.
