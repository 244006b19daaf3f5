# W62: a file that was replaced during a look was cut to the old one's length

**How it showed.** A camera renamed a longer picture over the last, and `get` gave the start of it, with no warning. A tester of the clients found it: 8 of 907 versions, with no help from timing.

**Cause.** A piece took its length from the listing, and its bytes from whatever had that name when it was opened.

**Fix.** Once a piece has been hashed, the open file must still have the listing's stamp (`Found::is_still`). Whole lines, and a file that is overdue, need only the same inode and no fewer bytes. The tester's load then had no cut version.

**Test.** `a_file_that_is_replaced_after_it_was_listed_is_not_cut_to_the_length_of_the_last` got a piece without the fix.

**Cost.** One `fstat` for each piece.

**Attacked.** Its script, which is a race, did not show it in one more run. Nor did 640 random steps of renames, rewrites and kills, on real processes, leave a name with wrong bytes.
