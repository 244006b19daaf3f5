# quay6: a log that is put aside, and copied after the next has begun, is listed twice

**Who found it.** A model that tested the newest fixes.

**How it showed.** `mv level.csv level.tmp`, a new `level.csv`, and then `gzip -c level.tmp > day.csv.gz` gave each row twice, in silence.

**Cause.** `Matcher::displace` forgets a file that has gone as soon as another takes its name.

**Fix.** **None.** Keeping the cursor for ten minutes would pass the script. But it would also take another gauge's equal table, which comes in those minutes, for this log, and so hide one of the two. The file is no longer open by then, so no inode tells them apart. What can safely be added is a note that the two are twins, so that reads warn.

**Test.** Its script in `testing/known/bugs`.
