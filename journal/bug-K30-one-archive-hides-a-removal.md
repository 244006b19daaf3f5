# K30: one archive keeps a removal from a gateway

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** One archive that cuts a running gateway off has it publish to a removed laptop.

**Cause.** A running gateway that reaches only one archive in the end publishes on that one's roster.

**Not fixed.** It is [the last resort](last-resort.md). To send bodies and hold back keys needs a receipt that does not cover the seal, which is a new protocol. Sending nothing would end the copy that a gateway with one archive in reach can make. No fix was built.

**Test.** `K30` in `testing/known/bugs`, which is expected to fail.
