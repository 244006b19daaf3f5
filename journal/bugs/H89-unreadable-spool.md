# H89: an archive that could not read its spool fetched one object without end, and said nothing

**How it showed.** A tester of the core saw it while reads of `data/spool` failed. In a script, the archive fetched 1.5 GB in half a minute, for one object of 1.5 MB. No machine had an alert.

**Cause.** A failed read counts as rot, which has alerts of its own only for what is stored. Here it passed for a wrong hash, and so for the sender's fault. And an answer counts as a gain while its object is being hashed, so the next was asked for at once.

**Fix.** A failed read of a spool raises `disk_errors`, and is not held against the sender. A source is then left alone for a while, as it is when an object is turned down.

**Test.** `an_archive_that_cannot_read_back_a_large_object_says_so_and_takes_it_once_it_can` found no alert without the fix. The pause has only the script's word: 12 fetches in half a minute, and not about 970.

**Cost.** Once the disk reads again, the object may come that much later.
