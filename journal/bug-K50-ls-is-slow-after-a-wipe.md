# K50: `ls` is slow for good after a wipe

**Found by** the model that fixed [W213](bug-W213-rotation-during-get.md). It is partly fixed.

**How it showed.** A wiped gateway saved 1,000 files again. Each listing then took 12.6 s in a release build, against 0.1 s before.

**Cause.** For each old file, a listing searched the whole station for up to 128 files to which it might have been moved, and only then found that the file with its own name repeats it.

**Fix.** That file is asked first, and the station is searched only if it is no repeat. The heirs were always asked in that order, so no answer changes.

**Still open.** In two runs of a debug build on a busy host, listings took 0.1 s before the wipe, and between 0.9 and 2 s after it. The profile is now flat: each name has two files, and `successor` is asked of each several times.
The script lies at its own limit, so it stays in `bugs`. Remembering each file's place within one snapshot is the next thing to try.
