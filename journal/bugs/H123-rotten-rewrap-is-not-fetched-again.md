# H123: a rewrap that a read found rotten was not fetched again

**How it showed.** A run of the simulator found it: `blindmesh-sim --erasure --replay 4321580` failed with "objects are missing". At 29.9 s a bit flipped in archive-1's key log. At 31.7 s archive-3 asked it for a rewrap, and got nothing.
Ten minutes later archive-1 still listed that rewrap, had never asked for it, and counted no damage, though the other two archives had it. That broke P19. It was not shown on real processes.

**Cause.** `Store::read_key` forgot a record that had rotted, and told only the log. The scrub goes by the index, so it never met that record, and nothing sent `News::Damaged`.
So `Keys::recount` did not run, and the tree of rewraps kept the id. The tree's root was then the same as the peers', and nothing was pulled.

**Fix.** The store counts the keys that reads find rotten. An archive or a laptop takes that count at its next housekeeping, and tells it as it does the scrub's.
It waits for a survey of the keys to end first: damage begins that anew, and a disk with many rotten keys would otherwise be surveyed once for each.

The count was not left for the scrub's next step to report, since on a small store that can be many minutes away.

**Test.** `a_rewrap_that_a_read_finds_rotten_is_counted_and_fetched_again` failed without the fix. The seed is now among those of `erasure_leaves_a_way_in_and_nothing_for_a_thief`.

**Cost.** Such rot costs an archive one survey of its keys, as the scrub's does. The torn erasure of [H31](H31-power-cut-passed-for-damage.md) now counts once as damage if a read meets it first, too.

**Attacked.** With 49 bits flipped in an archive's key log, the count of damage settled, `verify` came clean, and all 25 files read. The tester did not single out a rewrap that a read finds first.
