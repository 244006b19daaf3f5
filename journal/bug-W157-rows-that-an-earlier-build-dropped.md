# W157: rows that an earlier build dropped from a name stayed out after the upgrade

**How it showed.** A model that tested upgrades found it. A gateway of `313f794` deleted a finished log under `--watch-delete`, and the logger made it again. After the upgrade the earlier rows were in no listing, with no warning.

**Cause.** That build saved the same labels whether it had deleted a file or the logger had overwritten it, and readers believed them.

**Fix.** By [the rule of leaving](leaving-a-listing.md), such a label is a guess. A file that grew is listed again. **One that was saved in one part is still a version,** and its name warns. To list those too would list every state of every rolling window that such a build ever saved.

**Test.** `a_label_with_no_warrant_hides_no_file_that_grew_and_no_merged_file`.
