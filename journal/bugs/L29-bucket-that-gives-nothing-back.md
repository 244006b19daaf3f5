# L29: a bucket that gave no data back passed for well

**How it showed.** A tester of the operator's tools found it, on real processes. A bucket refused each read of what had moved, and answered all else, as it does after a rule has sent that to Glacier.
`cold_store_down` ended within a minute, and `remove` of a healthy archive then left two copies that could be read.

**Cause.** Any request that succeeded ended the alert, even a `HEAD` of the landmark.

**Fix.** The tier remembers up to 64 blocks whose last read failed, and asks for them again each second. The alert stands until they can be read, or their files are replaced.

**Test.** `a_bucket_that_takes_files_and_gives_none_back_is_down_until_it_does` failed without the fix.

**Cost.** Three requests a second while a bucket refuses. After a restart, as before the first failed read, the archive finds that out by its next audit, scrub or reader.

**Attacked.** A tester reran the first script, which did not show the bug. The alert ended by itself once the bucket gave the data again. A restart forgets what was refused, so the alert is gone until the archive next reads there, as it is before the first such read.
