# loss7: two files with like ends were renamed for ever

**Who found it.** A model that attacked the fixes.

**How it showed.** Two deleted pictures were moved to and fro between two new names at each look. The new files were never saved, and their names gave the old bytes.

**Cause.** It is that of [loss6](loss6-like-ends-take-a-name.md). Each new file claimed the other's cursor.

**Fix.** The same. Tables with equal first and last rows did it too. So without the inode as proof, a changed file is not taken for the move of one whose name still has a file.

**Test.** The script in `testing/known/settled`, which failed before.

**Attacked.** Another model found [late5](late5-closed-and-copied.md).
