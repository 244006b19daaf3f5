# port11: an uploaded `-wal` spoilt the next database

**Found by** a model that tested the clients.

**How it showed.** A mirror's copy had 20 of 220 rows, with no warning.

**Cause.** An upload has no time of its own, so the log was paired with whichever version of the database was saved nearest.

**Fix.** That guess is no longer made for such a database. If it has an earlier version, a side file that was saved before it is a leftover.

**Test.** Its script in `testing/known/settled`.

**Cost.** A tool that uploads a new log first, and then its database, gets the warning too, until it uploads the log again.
