# L26: `remove` retired the last holder together with an emptied archive

**How it showed.** A tester who attacked [L24](L24-remove-beside-emptied-archives.md)'s fix found it, on five real archives. Two of a write's three holders came back empty, and the third was down.
`remove` of that one and of one emptied archive exited 0 without `--force`, in one command or in two. `get` then gave the older version in silence. With those two switched off instead, it refused.

**Cause.** An archive that was not whole counted as dark only if it was to stay. One that was leaving counted as heard, and then no longer counted at all.

**Fix.** It counts as dark whether it leaves or stays (`hear_whole_lists`). Since every archive is not whole for a moment after a crash, it has until the command's timeout to become so.

**Test.** `nor_is_one_of_those_two_removed_with_it_or_ahead_of_it` saw the removal succeed without the fix.

**Cost.** To remove an archive that has yet to make sure of its disk takes `--force`, if two others are dark or in the same state.

**Attacked.** The first case is refused, in one command or in two, and also with old disks in place of empty ones. In a sound mesh `remove` needed no `--force` just after every archive
had been killed, or of an archive that had just been emptied.
