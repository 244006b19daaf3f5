# loss6: a later file with the same end took a confirmed file's name away

**Who found it.** A model that attacked the fixes.

**How it showed.** A logger deleted `monday.pgm`, and wrote `tuesday.pgm` with the same legend at its end. The first could then not be read by name.

**Cause.** The gateway took a file of another inode for the old one, moved and changed, because of its last kilobyte.

**Fix.** Without the inode as proof, only a file that has rows or has grown is followed through a move and a change at once. A longer file that has the same kilobyte where the old one ended still counts as grown, since a recording that is closed, copied and deleted looks just so.

**Test.** The script in `testing/known/settled`, which failed before.

**Attacked.** Another model found [late3](late3-picture-loses-its-name.md).
