# K65: `--trust-before` refuses honest data that came late

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** `--trust-before` refuses honest data that came late.

**Cause.** The command goes by when archives received each batch. One that came after the theft may have been saved on either side of it.

**Not fixed.** Only the gateway's clock dates that data, and the thief sets that clock. The refusal lists the batches to choose from. No fix was built.

**Test.** `K65` in `testing/known/bugs`, which is expected to fail.
