# back2: a rescue writes nothing of a large file that is cut short

**Found by** a model that attacked the first fixes, as a lead. It is fixed for objects that are not packed.

**Cause.** The tree of hashes lies behind the ciphertext, so it is the first thing to go. Without it, no piece can be checked against the object's id.

**Fix.** Each chunk has a tag of its own, which shows rot. A rescue now writes what those tags pass. Whoever has the object's key can forge a tag, so the piece is named `NAME@unchecked-bytes-FIRST-LAST`, and the exit code stays 3.

**Test.** Its script in `testing/known/settled`.

**Still open.** A packed object's index lies at its end too. Without it nothing says where a block ends, or whether it is packed at all, and a block of columns ignores whatever follows it.
A search for the ends could write wrong numbers, so none was built. The script in `bugs` shows that case. The Python reader writes no unchecked piece.
