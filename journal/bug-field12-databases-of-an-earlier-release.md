# field12: after an upgrade from `3246982c`, listings warn of a database that only gained rows

**Who found it.** A model that upgraded a mesh as a user would.

**Cause.** That release called each snapshot a version if its file had the same inode, and never read a row. So a database that gained rows and one that was emptied each day have the same labels.

**Why it stays.** To be silent of both would hide the emptied one's rows, as that release did. Only the snapshots' bytes can tell the two apart, and each pair must be compared, since a row may have
come and gone between any two. A database of 10 MB that changed each minute for a year has half a million snapshots, which is 5 TB for each laptop to read before its first listing.
A bound on their number would mend only meshes that were a few hours old. So this is a matter of cost, and not a proof that nothing could tell. It is a known issue again, after [a second reading](second-reading-of-the-last-changes.md#the-proofs).

The warning is true, since the earlier snapshots are hidden and nobody has checked them. One `settle '*/NAME'` ends it for every station, and the changelog says so.

**Test.** `testing/known/settled/field12_database_of_3246982c_warns_until_it_is_settled.py` checks the stated behaviour. It does not show a fix.
