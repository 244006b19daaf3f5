# tally9: `put --wait` did not end while later writes went on (narrowed)

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** Nine archives were each 0.2 to 0.6 s away, and the gateway saved eight files a second. `put --wait` did not end in a minute, though a reader listed its write within seconds. One wait took 196 s, and then exited with 3.

**Cause.** There are three.

1. The wait named all owed runs, later ones too, and beyond sixteen it joined runs of different holders. No three archives had such a run until further copies had spread.
2. Nearly every batch has other partners, so a few seconds of writes are dozens of runs. A question takes sixteen, and an archive announces one piece of a log in each round trip.
3. The wait is for all that was saved before it, as P3 promises. That includes bulky files of a less urgent log, which newer ones keep overtaking.

**Fix.** The first is fixed. A wait names only runs that began before it, and runs of different holders are joined only after five minutes, or beyond 256. For the second, a full question about what has landed goes while the rest is still being sent.

**What stays.** The script still fails. On a machine with a load of 35 to 90 on 32 cores, in a test build, its wait ended with 0 after 45, 67, 71 and 92 s, in each case once the other writes had stopped. In the three plays that we logged, the third cause took 16, 41 and 51 s, and each question took 4 to 25 s, or more.

**What did not help.** We let an archive have up to sixteen attempts to announce under way for one producer ([the patch](../../experiments/attempts-at-once.patch)). The one play took 71 s, so we took it out. That play was too noisy to rule it out.

**To try next.** Have an archive keep its two partners for a producer while they are prompt, so that there are few runs. Let the oldest range of a log have a share of the link while somebody waits.

**Cost.** A gateway keeps up to 256 runs in memory. Its file still has sixteen.

**Test.** Its script is still in `testing/known/bugs`. `a_wait_names_no_later_write_and_no_young_run_that_no_three_archives_have_whole` in `crates/sync/src/publisher/tests/proofs.rs` shows the first cause.
