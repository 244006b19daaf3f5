# W184: a card that was swapped in the midst of a look lost its rows in silence

**How it showed.** A tester of fixes paused a gateway just after it had listed its folder, and swapped the logger's card for a blank one. `get` gave only the new card's rows, with no warning, on any kernel.
The same race failed a test of [W71](W71-card-swapped-between-looks.md) once in 60 runs.

**Cause.** The look saw the new card, and noted that it had lost sight. But it then matched the old card's listing, which counted as having seen the folder again. So the next look took the new file for the logger's doing.
A swap after the check of the mounts, and before a file was opened, was missed as well.

**Fix.** The tester wrote it. A look notes its cards before it lists anything (`Presence::glance`). It asks again before it judges a file to have been replaced, and at its end. Any change counts as having lost sight.

**Test.** `a_card_that_is_swapped_just_after_a_listing_is_noticed` and `a_card_that_is_swapped_as_a_look_opens_its_files_is_noticed` hold a look at each of those moments, and got no warning without the fix.
The tester's scripts now get their warning, and W71's two tests passed 200 times each.

**Cost.** Each card is asked for its numbers three or four times in a look, and not once.

**Attacked.** A tester of fixes swapped a known card at 180 random moments, and every read warned. 80 rotations gave no false warning.
But a first card that was mounted over a plain folder of files inside the watched one, in the midst of a look, still passed for the logger's doing: 4 of 160 random mounts were silent. The look asked again only after the cards that it knew.

**The rest of the fix.** Before a look judges a file to be new or replaced, it also asks whether any folder above that file has become a mount point (`Glance::misses_a_card`). That takes two more `stat` calls for each such folder.
`a_first_card_that_is_mounted_over_a_plain_folder_in_mid_look_is_noticed` got no warning without it, and the tester's script now gets its warning. None of 80 random mounts was silent. Nobody else has attacked this part.

**Attacked again.** None of 80 random first mounts was silent, and 80 rotations on a card inside the folder gave no false warning.
