# L27: `remove` retired the last archive that knew of a file

**How it showed.** A tester who attacked [W101](W101-read-errors-on-the-last-holder.md)'s fix found it. Two of a write's holders came back empty, and the third could not read it, so it claimed nothing.
`remove` of the third needed no `--force`, and the readers' warning went with it. A reviewer also saw that `remove` took a *doubting* archive for whole: once one of three dark holders had been forced out, the other two could go without.

**Cause.** The check went by what archives claim, and not by what they say that they lack. And it counted as dark only those that may lack what they had signed for themselves.

**Fix.** It asks each leaving archive what it lacks, and refuses if no live archive has that. If a leaving archive is unheard, it asks those that stay too (`check_lacks`). An archive that is not whole counts as dark, as it does for a reader.

**Test.** `the_last_archive_that_knows_of_a_file_is_not_removed_without_force` and `nor_are_the_last_two_once_the_first_has_been_forced_out` each saw the removal succeed without the fix.

**Cost.** To remove an archive that has invented a lack takes `--force`, and so does the removal of a dead one beside it. One that does not answer the question is treated as one that is dark: up to two of those can still be removed, unless they had told the others of a lack.

**Attacked.** `remove` refused with real bad sectors, after a restart, and with another archive dark. That found [W141](W141-write-off-says-that-nothing-is-lost.md) and [W155](W155-last-archive-that-knows-is-stopped.md).
