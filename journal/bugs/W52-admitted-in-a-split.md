# W52: an archive that was admitted in a split hid replicated writes

**How it showed.** A tester of the core found it, on real processes. Two of seven archives were cut off with an admin, who admitted an eighth there, and writes were replicated on those three.
A laptop with the other five counted two dark. It gave the older version and "not found", and S3 gave 200 and 404. The same happened with three archives, to a laptop that reached only the one that was being replaced.

**Cause.** A reader counts the dark among the archives that it knows of. A new archive's receipt counted at once, though only two of those knew of it. An archive's `sync` counts in the same way.

**Fix.** An archive signs nothing until it is *established*: three established archives have its admission, or all that were admitted before it do (`holder/newcomers.rs`, which has the proof). So newcomers cannot
establish each other. Archives remember who is established and tell each other, so an empty disk or a dark elder costs nothing later. An archive that has data and no such file signed under an earlier build, and goes on.
A file that had rotted once passed for none, as a reviewer found by reading. Such an archive now waits to be told again (`a_newcomer_whose_file_has_rotted_does_not_pass_for_one_that_signed_under_an_earlier_build`, which failed before).

**Test.** `a_new_archive_signs_nothing_while_a_reader_could_vouch_without_having_heard_of_it` saw the write replicated without the fix. `new_archives_do_not_establish_each_other`,
`an_established_archive_signs_after_losing_its_disk_though_all_restart_and_one_stays_dark` and `an_archive_that_signed_under_an_earlier_build_goes_on_and_one_that_has_only_fetched_does_not` came with the rule.
In both scripts that showed the bug, the small side now calls nothing replicated. The simulator admits no honest archive in a split. A thief's archives there ignore the rule (`signs_at_once`), as real ones could, so they sign as they did before.

**Cost.** Availability. Where two of three archives are left, a replacement fetches, but signs only once the third is back or removed. A mesh whose archives were admitted one by one replicates nothing until its first three have
started, or been removed. `holders_dark` names them. The protocol's revision 2 adds `Established`, and archives keep `data/files/established`.

**Limits.** An archive of an earlier build still signs at once. A hostile archive can say that a newcomer is established, as it could hide the admission from a reader.

**No fix is possible** of what is left. An admin may remove archives that are only cut off, until fewer than three of the old ones stay, and those establish a newcomer. Take a laptop that reaches only a removed one, in a mesh of three.
In one history the other two are dead, and P34 says that the read must be answered. In the other they have replaced this archive, and P32 says that it must not. The laptop and the archive have had the same messages in both.
The other side cannot wait instead, since a dead archive has to be replaceable. The script in `testing/known` shows the second history.

**Attacked.** A tester tried to stop honest meshes from replicating, on real processes: archives admitted one by one, one and two dead ones replaced, archives that only dial, each archive wiped in turn while the first was dead,
a restatement, and rolling upgrades from 313f794 and bdbcb7d. Nothing stood still for good. While a replacement waited for 160 s, the gateway sent its data only once, and it replicated within a second of the dead archive's removal.
A mesh that is upgraded before it holds any data counts as new, so it waits for its first three. Two holes gave the old wrong answer, in two runs of two each.

## An admin with an old roster

**How it showed.** A laptop that knew only two of six current archives admitted another, with no link. Those two established it in a split.

**Cause.** "All that were admitted before it" meant those that its admitter had seen.

**Fix.** It also waits for those that were admitted concurrently, unless three established archives have its admission.

**Test.** `an_admin_with_an_old_roster_does_not_lessen_what_a_newcomer_waits_for` failed without that. The script now finds nothing replicated.

## An archive that is brought back

**How it showed.** One of seven archives had been removed. In a split, a restatement brought it back on the side of two others, and it signed at once.

**Cause.** The rule went by its first admission, which everybody had. But readers had written it off since.

**Fix.** The record that brings an archive back begins a new *tenure*, and counts as its admission (`roster/archives.rs`). Archives remember and tell tenures, so nothing that was said before counts.

**Test.** `an_archive_that_is_brought_back_signs_nothing_while_a_reader_could_take_it_for_removed` saw the write replicated without that. The script now finds nothing replicated.

**Cost.** Availability after a theft. Archives that come back wait for three that stayed, or for all of those. So if fewer than three of those answer, one that is dead, or a thief's that the restatement did not leave out, holds up replication
until it is removed. `holders_dark` names it, and says so. Both were played, and replication went on at once after the removal. If all archives come back together, they sign at once.

**Attacked, with rot.** Two later archives of five had their files of established ones overwritten. They and one of the first three were started again, and a write was replicated.

## An admin that knew no archive

**How it showed.** An archive signed at once if its admitter knew of no archive that is still a member. That admin's courier brought the admission to the small side of a split.

**Cause.** In the roster, that archive and the mesh's first are alike: each admission saw no archive, and they are concurrent.

**Fix.** Both wait for those that were admitted concurrently. So that a stolen admin cannot stop a mesh with one backdated admission, the first archives are remembered as established once three have their admission.
An empty disk is told so by the others, if there is such an admission.

**Test.** `an_archive_whose_admitter_knew_of_none_does_not_pass_for_the_first` failed without that. `nor_does_such_an_admission_stop_the_first_archives_though_one_restarts_and_one_is_emptied` came with the rule.
The script now finds nothing replicated.

**Cost.** If all archives come back empty at once, such an admission holds up replication until its archive runs or is removed.

By the code, an archive whose removal is voided by a restatement that had not seen it also signs at once. A script that played that on six archives got no wrong answer.

## Three that met as a new mesh

**How it showed.** If that admin admitted three, and they met before they heard of the others, they established each other, as any new mesh's first three must. A courier then brought them to the small side of a split, and they signed there.
By reading, the second of two that it admitted one by one did the same.

**Fix.** An archive that holds no data forgets that any is established, on hearing of three that were admitted concurrently with that one. It then waits as if it had heard of them before they met.

**Test.** `archives_that_have_met_as_a_new_mesh_begin_again_on_hearing_of_the_true_one_unless_they_hold_data` failed without that. The script now finds nothing replicated.

**Cost.** A mesh that has no data yet, and hears of three concurrent admissions, waits for those archives to run or be removed. So may an emptied archive that hears of them before it has fetched anything, until it next connects to another.

**No fix is possible** once such archives hold data. They have then served as a mesh of their own. In one history that admin is the founder of a new mesh, whose first write must be replicated. In the other, the true archives run elsewhere, and
a laptop that reaches them all must be answered. Each side has had the same messages as if the other did not exist. A script in `testing/known` shows that "not found".
Nor can such archives stop signing when they do hear of the others. The true ones would have to stop likewise, since all that either side knows of the other is what a stolen admin can make up: admissions on an early past, and archives that say they are established.

**Attacked again.** A tester had two admins found three real archives each, and merged them before any had data. After a restart of all, and after each of four was emptied, writes were replicated at once.
With one of the six dead, nothing was replicated, as the cost says, and `holders_dark` stood. If the first three had data, writes were replicated beside the dead one.

**Later.** Since the lists, this is fixed but for archives that are forced out while they run. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.

**What is open now.** The script in `testing/known/bugs` cuts off two of four archives with a laptop, and restates the roster without them. That laptop reads the old version, exits 0, and says that it has all that was replicated.

**A second reader** tried to break the proof of what is left, and could not. A lease on the laptop's list would tell, but it needs a clock, and would end the reads of a mesh whose other archives are truly dead. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** A thief saved an old version again, or the laptop is cut off with archives that were forced out.
