# leat3: the Python reader fails a whole archive after a removal

**Who found it.** A model that tested the operator's tools, by comparing three readers after random sequences of the handbook's procedures.

**How it showed.** A gateway lost an unsent file, which was written off, and the gateway was later retired. The Python reader then exited with 3,
and said that it "has no batch that ends at" some place. Its files were right, and `recover read` exited with 0.

**Cause.** A removal also trusts the gateway's accounts of losses. `Dataset._trusted` looks for those tips among the batches of objects alone.

**Fix.** A tip in the log of losses is followed among the accounts. The fix was not attacked.

**Test.** Its script in `testing/known/settled`, which failed before.
