# W178: `recover read` exited 0 on a folder that had lost an earlier version's bytes

**How it showed.** In the recorded check, a tester found folders whose file of a large object was gone, cut short or zeroed, where that was an earlier version of its name (seeds 18002, 18003, 18006 and 18008).
`recover read` wrote the right files and exited 0, though `verify` exited 3. That breaks P47.

**Cause.** Bodies were checked only for the versions that were written. A batch without them passed for held.

**Fix.** The archive's note of what it has held ([W29](W29-shortened-segment.md)) is now compared with the batches whose bodies are in the folder. So a large file that is gone or short counts as damage, and so do small objects that have rotted, until they are fetched again.
A write that a crash tore was never noted, and does not count.

**Test.** `recover_read_tells_of_an_earlier_version_whose_bytes_are_gone_until_they_are_back` fails without the fix.

**Cost.** None.

**Still open.** Rot within a large file that is not written goes unseen. Finding it takes reading every large object, from the bucket too, even to rescue one name. That was not tried. Nor is a loss seen in a folder that has no such note, or where a twin batch has its bodies.

**Attacked.** In about 800 rescues, no sound folder was called damaged. They had kills, running archives, refills, a bucket, erasure, a full archive, twins, forks and mended rot, but no power cuts.

In three recorded runs, a rescue also exited 0 with a flipped bit in `keys`, as it had before the fix. The files that it wrote were right. That has not been traced, and the script does not show it.

**Ended.** A rescue with no prefix now reads every large object after it has written the files, and one with a prefix says that it has not. That reads the written ones twice. Marking those that had been read
would spare it, but a file can use only part of an object. A gap in `keys` is still not counted: erasures leave such gaps on a sound disk, and a capsule that the rescue needs and lacks is told of already.
