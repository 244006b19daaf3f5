# K20: `verify` exited with 0 on a damaged key log

**How it showed.** A model that tested the known limits showed four cases: the second `verify` after rot in a note or a handout, noise over an erased record, and rot that a new index met.

**Cause.** A damaged record lost its row and was overwritten, so nothing was left to count. Damage that might be a capsule was taken to have been counted by its row. And a start took every gap for a torn write.

**Fix.** `store/store/unmended.rs`. An archive's index lists each lost note or handout until it is stored again, or until the archive has met the others and owes no rewrap or handout. It also notes the place of damage that must stay, so any other counts once.
A start counts a gap unless it is cut short, has a sector of zeros, or cannot be read.

**Cost.** Two new kinds of row. A capsule that rotted under an earlier release is counted once more. If the index is lost too, a damaged note is counted only once, since nothing then says what it was.

**Test.** The four cases of its script.
