# port11: an old `-wal` spoils a database that was uploaded soon after it

**Who found it.** A model that tested the clients in a later round.

**How it showed.** A mirror's database had 20 of its 220 rows, with no warning. It is [user16](bug-user16-old-log-after-put.md) by another path.

**Cause.** An upload has no time of its own, so `outlives` pairs a side file with the version of the database that was saved nearest to it.

**Still open.** No fix was built. By their labels, these uploads are just those of a tool that copies a live database and its log together,
and ends the short log first. To call every such log stale would take its commits out of each mirror, and have S3 refuse it.
Only the bytes can tell the two apart, and `staleness_of` runs inside a query of the catalog, where it can read none. The check belongs
beside `Overlap::judge`. An upload's `x-amz-meta-mtime`, where there is one, could also stand for its own time.
