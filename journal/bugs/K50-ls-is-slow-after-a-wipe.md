# K50: `ls` is slow for good after a wipe

**Found by** the model that fixed [W213](W213-rotation-during-get.md). It is partly fixed.

**How it showed.** A wiped gateway saved 1,000 files again. Each listing then took 12.6 s in a release build, against 0.1 s before.

**Cause.** For each old file, a listing searched the whole station for up to 128 files to which it might have been moved, and only then found that the file with its own name repeats it.

**Fix.** That file is asked first, and the station is searched only if it is no repeat. The heirs were always asked in that order, so no answer changes.

**Still open.** In a release build, a repeated listing takes 0.03 s of processor time before the wipe, and 0.5 to 0.65 s after it. Each file's place is remembered within one snapshot already, and the profile is flat.
A quarter finds that each old file is aside, a sixth goes through the names that might be, and a seventh looks for conflicts. Keeping a name's rows in memory would help only files with few parts.
The cure is to keep the verdict that an old file is left out from one listing to the next. It must end when either file, the name or the roster changes, and was not built.

A later profile found two small wastes, which are gone: a search for suspect files at a station whose machines are all members (12%), and connections to the catalog that were closed and opened again (6%).
By that profile, keeping the verdict would save about three fifths. The rest goes on the name that is listed, which now has two cards' versions. A stale verdict would hide a file, so that was again not built.
