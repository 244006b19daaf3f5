# lead13: `--watch-delete` made one file of identical days

**How it showed.** A model that followed up earlier testers' leads found it. Three dry days were all deleted, and were one file with one version.

**Cause.** The gateway took 4 kB of equal bytes for the deleted file come back.

**Fix.** A file that comes after a deletion, with another time and bytes that may recur, is a new file. The new model then found the same loss under two names, where the next day's file was taken for a move of the last. That is mended in the same way.

**Cost.** The days warn that they may share rows.

**Test.** `a_dry_day_is_not_taken_for_the_last_one_that_was_deleted`, and `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.

## Later

**Cause.** A logger that gives every file one fixed time still lost its equal days, since an equal time was taken for the same file come back.

**Fix.** A deleted file of undated rows that is made again is a new file, unless its time has a fraction of a second or it has the old one's time of birth. Its parts go by the gateway's clock, or readers would take it for the same.

**Test.** `dry_days_that_all_have_one_time_are_each_saved_with_a_time_of_their_own`.

**Cost.** A script that copies such a file from a FAT card again after each deletion makes one more file each time, with a warning. The two cannot be told apart.
