# K47: a thief's junk records stay for good

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** 2 MB of junk outlive the restatement on every gateway.

**Cause.** No record of the roster is ever dropped.

**Not fixed.** A restatement names its past by hashes, so nothing in that can be dropped. It needs a compacted roster, which is a new format. One flood is bounded by the roster's room. No fix was built.

**Test.** `K47` in `testing/known/bugs`, which is expected to fail.
