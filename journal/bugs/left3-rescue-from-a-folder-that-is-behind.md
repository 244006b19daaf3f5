# left3: a rescue from a folder that is behind exits 0

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K21](K21-rescue-from-an-old-or-damaged-folder.md).

**How it showed.** `recover read` wrote the older version, and exited 0.

**Cause.** The folder is byte for byte that of an archive in a mesh to which nothing more was written.

**Fix.** No reader can tell from one such folder, so it writes all that it can and exits 3, unless its folders make a certain read or it has `--stale`.
That was first refused, since it fails every rescue from one sound archive. But a script that sees 0 may throw the other folders away, and the flag costs one word.

A folder counts as an archive that has just restarted, so it takes as many as "steady" answers would: all of a list of five or fewer, and 17 of 30. They must do for each live list that any folder knows of.

**Test.** Its script in `testing/known/settled`.
