# stress4: memory grows with the watched folder

**Who found it.** A model that tested large loads.

**How it showed.** With 110,000 files a gateway passed 32 MiB.

**Cause.** Each resting cursor keeps about 150 bytes in `cursors/resting.rs`, and the folder is listed again for each 512 files that are taken up.

**Fix.** **None yet.** A smaller record would only move the bound. The index must go to the disk, as a table by the hash of the name, with the stamp and the time of the next check. One listing should also write its queue there, for the later rounds to take from.

**Test.** Its script in `testing/known/bugs`.
