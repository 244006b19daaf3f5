# lead3: a follower lost the rows before each rotation

**How it showed.** A model that followed up earlier testers' leads found it. `tail '*/level.csv' --follow` lacked 15 of 50 rows.

**Cause.** Rows that are first seen after a rename are saved under the new name, and the follower chose each part by its name.

**Fix.** It follows a file on after its move. Each move costs the bookmark about 70 characters. See [what a bookmark owes](../what-a-bookmark-owes.md).

**Test.** `a_file_is_followed_through_its_rotation_whichever_part_comes_first`.
