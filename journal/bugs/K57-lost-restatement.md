# K57: a lost restatement stops a gateway

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A gateway that saw a lost restatement sends nothing after a second.

**Cause.** A gateway that was shown a restatement waits for its past, and a later restatement does not prove that it has replaced that one.

**Not fixed.** See [T19](T19-exceptions-to-the-25-syncs.md): a restatement would have to name the one that it replaces. No fix was built.

**Test.** `K57` in `testing/known/bugs`, which is expected to fail.
