# W38: an archive's `sync` succeeded on the small side of a split

**How it showed.** An archive that had never lost its disk was cut off from four of seven. Its `sync` exited 0, while it lacked what had been replicated on the other side.
A first attempt only warned, and missed a cut that had come less than a second before.

**Cause.** It is whole, and catching up does not wait for dark archives.

**Fix.** An archive's `sync` fetches lists that were asked for after it began: from all the others, or from all but two if each of those holds all that it signed for (`follower/wholeness/round.rs`).
One of any three signers is then among them. Until then it waits, says so if three are known to be dark, and fails at its timeout.

**Test.** `an_archives_sync_fails_while_enough_others_are_dark_to_hide_a_replicated_object` replaces the test of the warning. `no_such_mix_lets_an_archives_sync_end_without_a_replicated_object` checks
600 random histories. Both fail if a whole archive's `sync` asks for no more.

**Cost.** Availability: with three archives dead, no archive's `sync` ends until one is back or removed. With three that are heard only through others, it can take 8 s. Serving and signing do not wait.
Nor does the monitor: at first it shared this wait, which would have put off each `no_data` by two minutes.

**Attacked.** On real processes, every `sync` ended at once in the handbook's cures: three archives retired one by one, and a mesh of four rebuilt from the one that was left.
A laptop was then cut off from the three of seven that had a new version. Its `sync` exits 0, as it did before, and that is what DESIGN.md means by caught up: with three archives that answer. It printed that it cannot tell whether all is well, and
`get`, `pin` and `get --stale` with no link each warned. A laptop vouches to nobody, and its `put --wait` shares that wait, so it must not stop for three dark archives of thirty.
