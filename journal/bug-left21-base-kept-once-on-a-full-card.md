# left21: damage to a base on a full card costs its deltas

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [known4](bug-known4-one-bit-twenty-files.md).

**How it showed.** One bad sector lost the first file, and all nineteen that were like it.

**Cause.** Since [loss9](bug-loss9-no-room-for-a-second-copy.md), a delta is saved even if its base's second copy does not fit. The parity that a file gets after ten minutes was not there yet.

**Not fixed.** Parity for the base is far smaller than a copy, and could be written at once.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
