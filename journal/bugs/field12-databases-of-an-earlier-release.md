# field12: after an upgrade from `3246982c`, listings warn of a database that only gained rows

**Who found it.** A model that upgraded a mesh as a user would.

**Cause.** That release called each snapshot a version if its file had the same inode, and never read a row. So a database that gained rows and one that was emptied each day have the same labels.
Only the snapshots' bytes can tell the two apart, and each pair must be compared, since a row may have come and gone between any two.

**Fix.** A listing compares each folded snapshot with the next, by the test that it already had for a database that two cards saved, and remembers each verdict. It stops at the first row that is lacking.
One page of a listing compares 64 MiB, and the next goes on from there. Until all are compared the warning stands, and is true. `recover read` compares them all.

| Option | Verdict |
|---|---|
| Leave it to `settle` | We first chose this, having reckoned 5 TB for a year of snapshots. [A second reading](../second-reading-of-the-last-changes.md#the-proofs) pointed out that there can be no more than the radio sent. |
| An admin's laptop compares them unasked, and signs a `settle` | One laptop would fetch them, and not each. But `settle` accepts every later fold too, so a database that was emptied next year would hide its rows in silence. It would need a new kind of record, and would do nothing for `recover read`. |
| Each laptop compares them, a little at each listing | **Chosen.** It adds no record and no task, and a later fold warns again. A long history takes many listings, and a database of over 128 MiB is not compared. `settle` spares both. |

**Test.** `testing/known/settled/field12_database_of_3246982c_warns_though_it_only_gained_rows.py`.

**Expected to fail.** [A script](../../testing/known/bugs/field12_large_database_of_3246982c_warns_though_it_only_gained_rows.py) shows the database of over 128 MiB, of which the sixth listing still warns.
