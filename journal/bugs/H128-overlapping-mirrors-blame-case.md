# H128: overlapping runs of `get -r` refused a file as if its name differed only in case

**How it showed.** A tester who attacked the fix of [W163](W163-two-mirrors-splice-a-copy.md) saw it. It was shown again on real processes, with three loops of `get -r` into one folder on ext4, while twenty logs were replaced.
In 1,267 runs a file failed 214 times with "this disk takes its name for another's". No two names were alike. The copies were left as they were.

**Cause.** A run remembers the number of each file that it has written or kept, so as not to write one twice under two names. When another run replaced such a copy, the disk gave its number to the next new file.

**Fix.** A run also remembers where each was, and a number counts only while that path still has it (`Destination::is_written`).

**Test.** `a_file_that_has_the_number_of_a_copy_that_another_run_replaced_is_not_taken_for_that_copy` fails without the fix. The same loops then gave that reason in none of 1,711 runs. Six of those failed for a copy that another run was writing, as W163 means them to.

**Cost.** One path in memory for each file of a pass.

**Attacked.** 4,375 overlapping runs had no failure, and the copies were right. Two names that are linked to one file are still refused.
