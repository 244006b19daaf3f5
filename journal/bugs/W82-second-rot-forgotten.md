# W82: an archive that had mended the first of two rots called itself whole

**How it showed.** A tester of the core suspected it from reading, and real engines on disks in memory showed it. An archive lost a batch to rot, signed for a later one of that gateway, and lost that too. Once it had the first again, it told readers that it had nothing newer.

**Cause.** It kept only what it had held of each producer before the first rot.

**Fix.** It keeps what it held before each (`follower/wholeness/mod.rs`).

**Test.** `nor_does_it_once_it_has_mended_only_the_first_of_two_rots` failed without the fix. It was not played on real processes.

**Cost.** None.

**Attacked.** A tester only read the change, and saw no way round it. It has still not been played on real processes.
