# find1: three copies that go dark together

This page is also for tally6.

**Who found it.** Recorded runs, and then the model tester `tally`, whose script showed it at `2e17df333`.

**How it showed.** In a storm, a write that had been confirmed three seconds earlier could not be read once its three holders, of nine archives, went dark (P161).

**Cause.** No archive fetches further copies while uploads arrive at it, for up to 20 s. The first archive sent a fourth copy only to a distant archive, so with no sites and no distances nothing spread the write.

**Fix.** While uploads arrive, the first archive sends a batch of up to 32 KiB on, until more than a third of the archives have it (`holder/spreading.rs`). With shares it stops at the keepers. Those copies wait behind first copies, and at most twenty go in a second, with 200 saved up.

| Option | Why not |
|---|---|
| Let small announced writes pass the fetchers' pause. | A fetcher does not know sizes. An announcement gives that of its last batch only, and a gap may hold a film. |
| A trickle of fetches through the pause. | The storm's own objects would use it up. |
| Have the gateway send again what no live archive has. | Darkness alone must cost no radio, and the gateway may be asleep. |

None of these was built.

**What it leaves.** A larger batch, or a small one beyond that pace, still has three copies for up to 20 s in a storm, and two minutes in a crowded one. To spread those at once would take the lines from first copies.

**Cost.** A copy that is sent costs its taker a receipt, which a fetched one does not. The last batch of a backlog is often small, and is sent on too. The effect on a storm's p99 was not measured.

The script showed the bug in 3 plays of 4 at `2e17df333`, and in none of 10 since.

**Tests.** `testing/known/settled/tally6_a_storm_leaves_three_copies_and_reads_are_refused.py`, and `in_a_storm_a_live_write_is_sent_to_more_than_a_third_of_the_archives` in `holder/tests/overload.rs`.

**Expected to fail.** [A script](../../testing/known/bugs/find1_storm_leaves_three_copies_of_a_larger_write.py) shows what is left, with a write of 100 kB. It is a race, and showed in two of its first three plays.
