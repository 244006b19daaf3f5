# wire19: A last row with no ending was lost when its file left

A model that tested the connectors found it. Of 200 files that were moved away within the hour, those that the gateway did not have open lost their last rows in silence.

**Cause.** The copy of such a row was used only if another file displaced its own, and each copy took an open file, so there were 128 at most.

**Fix.** The copies are in memory, encrypted. One is saved when its file has gone, if no program had that open to write, which is the rule for a file that is still open here.

**Cost.** Up to 2 MiB of memory. Beyond that, or across a stop, such a row can still be lost.

**Test.** `a_last_row_with_no_ending_is_saved_when_its_file_leaves…` in `watch/tests/crowds.rs`, and the bug's script.
