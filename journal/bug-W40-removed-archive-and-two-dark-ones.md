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

**Still open.** These follow from the code, and were not played. An archive keeps this doubt in memory, so it is lost if the archive restarts and then hears all but one: that matters when
one holder is dark and both others were removed, or one removed and one wiped, and so many archives restart that fewer than three count as dark. A laptop that reaches no archive
still removes two without `--force`; reads are guarded then as after `--force`.
