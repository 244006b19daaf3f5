# client4: a restarted follower repeated a moved file

**How it showed.** A model that tested the clients found it. The file's next row brought all 100 earlier ones again.

**Cause.** Any part whose predecessor was not in memory was taken for a move.

**Fix.** Only the move's own part brings earlier rows, and not if an earlier move has.

**Test.** `a_file_that_is_moved_in_brings_each_earlier_row_once_however_late`.
