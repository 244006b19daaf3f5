# W40: a removed archive and two dark ones hide a write

**How it showed.** In the recorded check, seed 7024. A write was replicated on three archives that were cut off, and an admin removed one of them without `--force`. Reads then counted
two dark archives, gave older versions or "not found", and said that nothing replicated was missing.

**Cause.** Readers trust that fewer than three dark archives hide nothing. A removal took one of an object's three out of that count before any other archive had the object.
`remove` counted only the unheard archives that were leaving, and could not miss an object that it had never been told of.

**Fix.** `remove` of an unheard archive also counts the unheard ones that stay. A whole archive that learns of an archive's removal no longer tells readers that it is whole, and left no parting
note, until it has fetched afresh from all the others, or from so many whole ones that the rest and the removed are fewer than three (`follower/wholeness.rs`). That holds after `--force` too.
Removing the last of the dead ends it.

**Test.** In `copies/returning.rs`. Without the fix, `one_of_three_dark_archives_is_not_removed_without_force` saw the removal succeed, and
`reads_do_not_vouch_while_those_that_shared_with_a_removed_archive_are_dark` failed too. The script that showed the bug now passes, also with `--force`.

**Cost.** Availability. With three archives dead, the first removal needs `--force`. If one archive is removed while two others are dark, or two at once while one is, `get` warns and S3 refuses
until the dark are back or removed. That is so even if the removed ones had handed everything on, since the record does not say. With one dark, it lasts for a heartbeat's round trip and a fetch.
No format or message changes.

**Attacked.** On real processes, two of the three holders were removed with `--force`, and one archive in reach restarted. It heard all but the dark holder, took itself for whole, and reads
vouched for the older version. An archive that doubts two removals now tells no other that it is whole, so one that restarts must hear them all, and its `sync` fails until then. The test is
`a_restart_does_not_end_the_doubt_of_what_two_removed_archives_shared_with_a_dark_one`, which failed without that. A removal on an offline laptop, and a read straight after, misled nobody.

## An emptied archive ended the doubt

**How it showed.** One holder was removed, the second came back with an empty disk, and the third stayed dark. The emptied one became whole, the others dropped their doubt, and reads vouched for the older version.

**Cause.** A heartbeat said "whole" of an archive that had what it signed for, but still doubted a removal. "All but one, if each is whole" is no proof once one of the other two signers has gone.

**Fix.** An archive answers for what it signed, and for what removed archives did. The new footing *doubting* says that it has only the first. `follower/wholeness/mod.rs` has the three rules, and why each is proof. Any removal starts every proof again.
A heartbeat, or an answer to a reader, counts only if its archive had heard of every archive's removal, and a read asks again if one came while it was asking. A laptop that reaches no archive takes one more for gone, so it removes only one without `--force`.

**Test.** `wholeness/model.rs` plays 600 random histories of restarts, lost disks, removals and meetings on five real followers, and checks after each step that no reader could be misled. It fails if a doubting archive says that it is whole.
So does `an_emptied_archive_does_not_end_the_doubt_of_what_it_shared_with_a_removed_and_a_dark_one`, on real processes. `an_archive_that_has_not_heard_of_anothers_removal_is_not_taken_for_whole` and
`a_laptop_that_cannot_count_retires_no_archive_without_force` failed without their parts too. The read that asks again has no test of its own.

**Cost.** Availability: if one archive is dark, and another restarts before the rest have settled a removal, all doubt until the dark one is back or removed. An offline laptop needs `--force` for any archive but the first that the mesh ever removes, and since [L28](L28-offline-remove-of-the-last-holder.md) for that too.
On the wire, `Pong` gains footing 3, which an earlier build reads as partial. An earlier build still says "whole" while it doubts one removal, so upgrade every archive.

**Limits.** The proof needs one signer that stays, and keeps its disk, while that proof is gathered.

**Attacked again.** The handbook's cures were played on real processes, and no read was wrong. But with two archives dead, the `sync` of the first replacement waits, and reads warn, until the second is removed too.
That is right, since a new archive may have signed and lost its disk. The handbook now says to remove all the dead first.
