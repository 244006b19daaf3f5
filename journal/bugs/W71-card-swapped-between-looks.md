# W71: a card that was swapped between two looks lost its rows in silence

**How it showed.** The logger began its file again on a blank card, and `get` gave only the new rows, with no warning. A tester of the clients found it.

**Cause.** The watcher remembered that the folder was a mount, and not which. So the file seemed to have been replaced in plain view.

**Fix.** Each look notes the device, the mount's number and the file system's id, for the folder and each card in it. A change counts as having lost sight (`Presence::has_new_card`).

**Test.** `a_card_that_is_swapped_between_two_looks_is_not_taken_for_the_loggers_doing` got no warning without the fix.

**Cost.** Three more calls for each card at each look.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.

**Before Linux 6.8.** A tester showed that case on real processes, with a filter that refuses the call for a mount's unique number. Two cards with no id, mounted in turn from one reader between two looks, passed for one.
On such a kernel, any change in the table of mounts now counts as a new card, if the folder is on a disk other than the system's.
`a_card_that_is_mounted_again_is_noticed_though_the_kernel_gives_it_the_same_numbers` got no warning without that. No real older kernel was tried.

It costs a false warning there, if anything is mounted between the last look at a file and the first at its successor ([H121](H121-any-mount-passes-for-a-new-card.md)).

**Other systems** have only the device to go by, which on Windows is the volume's serial number. So on a Mac two cards could still pass for one. None was at hand to try.

**Attacked again.** With the same filter, the script got its warning four times in four, and so did a card that was swapped inside the watched folder. Appending while other things were mounted, and mounting the same card again, gave no warning.
But the false warning is not only for two looks. If a logger deletes its file, and anything is mounted or unmounted at any time before it makes it again, the read warns of lost rows (three times in three).
So it is for every file of a watched folder that has a card in it. The bytes were right.
