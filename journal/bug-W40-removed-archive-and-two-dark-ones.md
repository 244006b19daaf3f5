# W40: a removed archive and two dark ones hide a write

**How it showed.** In the recorded check, seed 7024. A write was replicated on three archives that were cut off, and an admin removed one of them without `--force`. Reads then counted
two dark archives, gave older versions or "not found", and said that nothing replicated was missing.

**Cause.** Readers trust that fewer than three dark archives hide nothing. A removal took one of an object's three out of that count before any other archive had the object.
`remove` counted only the unheard archives that were leaving, and could not miss an object that it had never been told of.

**Fix.** `remove` of an unheard archive also counts the unheard ones that stay. A whole archive that learns of an archive's removal no longer tells readers that it is whole, and leaves no parting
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

**Still open.** If one holder is removed, the second comes back with an empty disk and the third stays dark, the emptied one becomes whole, and the others drop their doubt. `testing/known` shows it.
The heartbeat would have to tell "whole" from "whole, but doubting a removal"; there was no time to try that. A laptop that reaches no archive still removes two without `--force`; reads are
guarded then as after `--force`.
