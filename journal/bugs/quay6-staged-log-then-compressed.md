# quay6: a log that is put aside, and copied after the next has begun, is listed twice

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the newest fixes.

**How it showed.** `mv level.csv level.tmp`, a new `level.csv`, and then `gzip -c level.tmp > day.csv.gz` gave each row twice, in silence.

**Cause.** `Matcher::displace` forgets a file that has gone as soon as another takes its name.

**It now warns, and is still open.** Following the log into its copy would pass the script. But it would also take another gauge's equal table, which comes in those minutes, for this log, and so hide one of the two. The file is no longer open by then, so no inode tells them apart.

So a log that grew and has dates keeps its cursor for those ten minutes, marked `was_put_aside`. A copy, a compressed copy or a merge of it then gets a note that the two are twins. The mark is on the disk, since after a restart the cursor would otherwise count as one that may be followed.

**Test.** A script in `testing/known/settled` requires the warning, and one in `bugs` each row once.

**Cost.** An optional field of the cursor, number 58.
