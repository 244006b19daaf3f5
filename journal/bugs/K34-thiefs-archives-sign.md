# K34: a thief's archives sign for a write

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A thief's three archives sign for a write, and the gateway drops its key.

**Cause.** One admin's word admits an archive, and any three archives' receipts let a gateway drop its copy.

**Not fixed.** Until the theft is known they are members like any other. It needs a second admin's word, or a seasoned signer among the three, which would stop a gateway whose old archives are dark. No fix was built.

**Test.** `K34` in `testing/known/bugs`, which is expected to fail.
