# W129: a longer copy of a short deleted file repeats its first rows

**This bug is open.**

**How it showed.** A tester who checked the promises found it, on real processes. Under `--watch-delete` a file of under 4 kB was deleted, and a longer copy of it was put in the folder.
A read gave the first rows twice, and said that the file was joined. P58 says that no row is repeated.

**Cause.** The fix of [W04](bug-W04-deleted-file-goes-on.md) reads a new file after the deleted one of its name. A copy is known by a hash of the deleted bytes, and none is kept of so few, since a thief could check guesses at them (P69).

**Why it is not fixed.** Whatever lets the gateway see that the first rows are the same lets a thief see it too. The time of the last row is kept of some files, but a log that is begun again each day has the same there, with other readings.
Never to join a short file would bring W04 back. A reader has both files' bytes, and could leave out the repeat, but every offset in a joined file would then rest on that comparison. That has not been tried.

**Meanwhile** the read warns, and gives the `--range` of the copy alone. S3 refuses the file.

**Test.** Its script in `testing/known`.
