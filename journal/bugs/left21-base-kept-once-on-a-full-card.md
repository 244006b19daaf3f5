# left21: damage to a base on a full card costs its deltas

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [known4](known4-one-bit-twenty-files.md).

**How it showed.** One bad sector lost the first file, and all nineteen that were like it.

**Cause.** Since [loss9](loss9-no-room-for-a-second-copy.md), a delta is saved even if its base's second copy does not fit. The parity that a file gets after ten minutes was not there yet.

**Fix for a bad sector.** A base whose second copy does not fit is given parity at once, and no save takes that room back while a delta needs it (`Outbox::protect_base`). If not even that fits, the delta rests on the one copy.

**Cost.** A sixteenth of the base's size, and one reading of it.

**Why the rest has no fix.** Parity mends four sectors in a row in each 256 KiB, and wider damage still costs the deltas. To outlast the loss of any stretch of the base, the card must hold as many bytes again elsewhere, since the base is ciphertext and does not pack.
This case is the one in which it has no such room. More parity would only move the bound. The other choice is to refuse the save, which was loss9: that loses the later files for certain, where this loses them only if the card rots before it is sent.

**Tests.** Its script in `testing/known/settled` has one bad sector. The one in `bugs` has sixteen, and is expected to fail.

**A second reader** tried to break this proof, and could not. Saving the later file whole takes the room that the card lacks, and a logger may overwrite a file that is refused. It was a stated limit for a while, and is now an open bug again.

**How far it reaches today.** An unsent file that a delta builds on is kept twice. On a card with no room for that, damage to it can lose its deltas too.
