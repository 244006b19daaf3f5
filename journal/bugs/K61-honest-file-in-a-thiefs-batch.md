# K61: an honest file shares a thief's batch

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** An honest file in the thief's batch cannot be trusted alone.

**Cause.** A batch is cut when it is sent, so it can have what was saved both before and after the theft.

**Not fixed.** A removal names batches. Trust that ends within one is a new format. The command refuses, and trusts nothing wrongly. No fix was built.

**Test.** `K61` in `testing/known/bugs`, which is expected to fail.
