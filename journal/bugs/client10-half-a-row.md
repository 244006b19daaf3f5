# client10: half a row was printed as a whole one

**How it showed.** A model that tested the clients found it. A row was saved in two parts, and the second arrived first.

**Cause.** A part whose predecessor was missing was taken to begin with a row.

**Fix.** The gateway's mark says that a part ends in mid-row, and the next part's first row then waits in the bookmark. It takes an upgraded gateway. See [what a bookmark owes](../what-a-bookmark-owes.md).

**Test.** `the_rest_of_a_row_waits_for_its_start_and_holds_up_no_other`.
