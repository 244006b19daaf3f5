# port11: an uploaded `-wal` spoilt the next database

**Found by** a model that tested the clients.

**How it showed.** A mirror's copy had 20 of 220 rows, with no warning. It is [user16](user16-old-log-after-put.md) by another path.

**Cause.** An upload has no time of its own, so the log was paired with whichever version of the database was saved nearest.

**Fix.** That guess is no longer made for such a database. If it has an earlier version, a side file that was saved before it is a leftover.

**Options.** By their labels, these uploads are just those of a tool that copies a live database and its log together, and ends the short log first. Only the bytes tell the two apart, and `staleness_of` runs inside a query of the catalog, where it can read none. An upload's `x-amz-meta-mtime`, where there is one, could stand for its own time.

**Test.** Its script in `testing/known/settled`.

**Cost.** A tool that uploads a new log first, and then its database, gets the warning too, until it uploads the log again.
