# W157: rows that an earlier build dropped from a name stayed out after the upgrade

**How it showed.** A model that tested upgrades found it. A gateway of `313f794` deleted a finished log under `--watch-delete`, and the logger made it again. After the upgrade the earlier rows were in no listing, with no warning.

**Cause.** That build saved the same labels whether it had deleted a file or the logger had overwritten it, and readers believed them.

**Fix.** By [the rule of leaving](../leaving-a-listing.md), such a label is a guess. A file that grew is listed again. **One that was saved in one part is still a version,** and its name warns. To list those too would list every state of every rolling window that such a build ever saved.

**Why that has no fix.** Take a gateway of that build that deletes a finished table which its logger then makes again, and one whose logger overwrites a table of latest values with the same bytes.
They have signed the same objects. The first needs both files listed, and the second needs one. So it is folded, as the design has it: the listing warns, the file is a version, and `rows` has each of its rows once.

**Test.** `testing/known/settled/W157_rows_that_an_earlier_release_dropped_are_a_fold.py` checks those three, and `a_label_with_no_warrant_hides_no_file_that_grew_and_no_merged_file`.
