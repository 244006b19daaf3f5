# crowd1: what the loggers' model finds in a crowded folder

**Who found it.** A model that ran `blindmesh-histories --rows --many-cursors 2`, in which a scan takes up one file.

**How it showed.** 55 of the first 400 seeds failed, each with a row listed twice and no warning. In 48, `rain.log` was copied and truncated. The other seven were renames. The first failure ends a history, so those said nothing of lost rows. With the new `--past-doubles`, two seeds of the first 3,700 failed: 779 hid a row, and 1667 saved half of one in silence.

**Cause.** There were three.

- *The doubles.* By reading, a log and its copy are taken up in different scans. Either the copy's cursor rests by the time that the log is found empty, or `retire` forgets the log before the copy has its turn.
- *Seed 779.* A log was merged into its copy. A new card saved the copy again, which hid the first. An old card then repeated the merge, and that marker hid the new card's copy, since the file that it named had a name. So each hid the other. This needs no crowded folder.
- *Seed 1667.* Half a row that was saved after its file had gone lacked the mark that makes reads warn.

**Fix.** An heir that was merged now hides a file only if each file that has its rows ends later than that one. So hiding always leads to a later file, and cannot go round. The half row is marked by the same rule as in a file that is still there. The model forbids half a row even with a warning, so seed 1667 still fails.

**Test.** `a_merge_that_an_old_card_repeats_hides_no_later_copy` plays seed 779, and `half_a_row_that_is_saved_after_its_file_has_gone_says_so` has the mark.

**Of the doubles, the second cause is mended.** While any file is left for a later scan, up to 1,024 displaced logs keep their cursors for their ten minutes. The model's failures in seeds 0 to 99 fell only from 24 to 20.

**The first is still open.** A resting cursor keeps nothing by which a copy could be found, so the fix needs an index of the openings of resting files. Each cause has a script on real processes, one in `testing/known/settled` and one in `bugs`.

**One more double** showed with no crowd, in `--rows --replay 100235`, and again in seed 8003995 of [the long run](../leaving-a-listing.md#the-model). A file was renamed onto an empty one while the gateway was off, and a third file had the same rows. `copy_of` tried that one first, took it for a twin, and never came to the file itself. It now tries the same inode first. `a_file_that_is_renamed_onto_an_empty_one_is_followed_there_and_not_into_its_twin` plays both seeds.
