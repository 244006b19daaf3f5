# disk6: `send` counted archives whose fsync had failed

**Found by** a model that tested failing disks.

**How it showed.** `send` said `synced`. After a power cut, no archive had a byte of the file.

**Cause.** After a failed write, the archive read the spool again. The cache gave all of it, so it was offered as whole. A kill just before the fsync had the same effect.

**Fix.** A spool whose fsync fails is deleted. One that is found whole counts only once it has been synced.

**Cost.** Two fsyncs for each whole spool at a start. A file whose fsync failed is fetched again from its beginning.

**Test.** `a_file_counts_as_whole_only_if_a_power_cut_would_leave_it`.
