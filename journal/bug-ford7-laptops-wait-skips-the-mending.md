# ford7: a laptop's `put --wait` passes over what all archives forgot

**Who found it.** A model that attacked the newest fixes.

**How it showed.** It exited with 0 while the laptop had the only copy of an earlier write, and reads gave the older version. A `sync` mends it, though what is sent again has no keys, as in K8.

**Cause.** What is about to be mended no longer counts as forgotten, and `put --wait` ends before the mending.

**Not fixed, and not tried.** It should wait as `has_offered_last_copies` does, or exit with 3 while something is being mended.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
