# tally7: no live copy, and no alert

**Who found it.** The model tester `tally`, at `2e17df333`.

**How it showed.** With shares, a card that had been put back wrote while its station's three keepers were off. Then the three that had stood in went off, and the keepers returned. Confirmed writes had no live copy, and no machine raised `below_three` (P18).

**Cause.** The keepers held the old card's batches at the same positions, and passed for copies. A fork shows only when a holder of one side asks a *live* holder of the other. What is stranded is found by position too, so the keepers were never told of the other side.

**Fix.** The keepers do have its announcement, which names the batch by its hash and the three who pledged it. If one of those is not live, an archive looks for that hash in its own index. If it has another batch there, and so has every live archive that claims the position, the batch counts as on no archive (`follower/census/unseen.rs`). The keeper raises `below_three`, and every other machine `archive_below_three`. If the index cannot say, the producer is counted again.

**What lost.** Telling every dark run whose tip no live archive has as stranded. Any archive that has been off for an hour has thousands of those.

**What it leaves.** Only the announced batch is counted, since nobody in reach can tell where the sides part. So the count may be too low, though never zero. The alert comes after 30 s, and not at once. Twins cannot be told from a fork without their holders, and so raise it too.

**Cost.** An archive keeps about 200 bytes for each announcement. The index is read only while a pledger is dark.

The script showed the bug in 3 plays of 4 at `2e17df333`, and in none of 10 since.

**Tests.** `testing/known/settled/tally7_no_live_copy_and_no_alert.py`, and `a_side_of_a_fork_that_only_dark_archives_have_is_below_three_though_live_ones_have_its_positions` in `testing/sim/src/shares/forks.rs`.
