# client11: a follower lost a file whose move overtook it

**How it showed.** A model that tested the clients found it. None of 288 rows was printed. Another tester found it as record5.

**Cause.** The earlier parts were looked for once, and later passed over for their old name.

**Fix.** The move waits in the bookmark for the part that it lacks. See [what a bookmark owes](../what-a-bookmark-owes.md).

**Test.** `a_file_that_is_moved_in_brings_each_earlier_row_once_however_late`.
