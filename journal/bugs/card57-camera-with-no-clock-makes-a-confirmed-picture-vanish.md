# card57: camera with no clock makes a confirmed picture vanish

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A confirmed picture leaves the listing, and is "not found". Only `ls --versions` has it.

**What it takes.** A camera with no clock deletes its oldest picture and takes another while the gateway is off. The inode is used again.

**What it breaks.** Q154, P60, P32, P29.

**Cause.** An equal inode number and time of birth passed for proof, even where every file has the same birth.

**Fix.** [A file's identity](../a-files-identity.md) counts a birth as proof only if it has a fraction of a second. Otherwise the bytes decide.

**Cost.** On a card with round births, a file that is both rewritten and renamed while the gateway is off is listed under both names. It was played with ext4, and not with FAT.

**Test.** Its script in `testing/known/settled`, and `only_a_birth_with_a_fraction_of_a_second_proves_a_file_to_be_the_same`.
