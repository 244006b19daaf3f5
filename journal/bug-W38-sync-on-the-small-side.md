# W38: an archive's `sync` succeeded in silence on the small side of a split

**How it showed.** An archive that had never lost its disk was cut off from four of seven. Its `sync` exited 0 with no warning, while it
lacked what had been replicated on the other side.

**Cause.** It is whole, and catching up does not wait for dark archives.

**Fix.** Nobody in reach can know what those have. So `sync` warns, as a read does, and names them, if three or more have not been heard
since it began. That is measured in whole seconds.

**Test.** `an_archives_sync_warns_if_enough_others_are_dark_to_hide_a_replicated_object`. The earlier program has no such warning. The
recorded run that showed it was not replayed.

**Cost.** None. It still exits 0, or three dead archives would fail every `sync` until they were removed.

**Still open.** Those whole seconds hide a cut that came less than a second before the `sync` began. Six archives were split three and three, a write
was replicated on one side at once, and `sync` on the other gave no warning.
