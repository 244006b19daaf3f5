# H60: a start did not name a bad inode in `monitor`

**How it showed.** `a_laptop_starts_sends_reads_and_pins_whichever_other_file_has_a_bad_inode` failed once, with no alert for `monitor/stations.json`.
A run of the tests found it.

**Cause.** A start looks for bad inodes in a list of folders, which left out `monitor`. So the alert came only when the monitor next failed to save, which it tries
every three seconds while it is in touch. The test mostly kills its laptop before that file is first written, and so seldom had it in its sweep.

**Fix.** `monitor` is in the list (`node/salvage.rs`).

**Test.** `a_start_names_a_bad_inode_of_the_monitors_before_that_has_anything_to_save` waits for the file, and then starts with no link. It saw no alert without the fix.
The sweeps now spoil that folder too.

**Cost.** None.
