# left10: `put --tar` gives two new files one name

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [gate7](gate7-tar-names-twice.md).

**How it showed.** `tar` was given two files called `level.csv`, and a logger added to the second meanwhile. `put` exited 0, and one file was listed.

**Cause.** A repeat is refused only if the stream has a folder's entry, or the file is older than the stream.

**First fix.** `put` [fails at any repeated name](../unchanged-files.md), unless it has `--new-versions`. But it forgot all names after each 50,000, since a stream may never end, so a later repeat still hid a file.

**Fix.** Later names go into a hash table in a file with no name, in the node's data folder, or in the temporary one for a user who cannot write there (`put/seen.rs`). It has only hashes, under a key that is only in memory. The names of earlier streams of the same command are in it too, where they took memory without bound.

**Cost.** Beyond 50,000 names, each takes about three calls of the system, and 16 to 32 bytes of the disk until `put` ends. If that file cannot be written, `put` fails.

**Tests.** Its script in `testing/known/settled`, and `no_name_is_forgotten_however_many_follow`.
