# K60: a conflict outlasts the next write

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** After forty boots from one image, a conflict outlasts later writes.

**Cause.** A write ends a conflict only if it names every history that has written the name.

**Not fixed.** A write names only so many earlier histories. Two cards that added different rows to one watched file were tried first, and the next row did end that conflict. No fix was built.

**Test.** `K60` in `testing/known/bugs`, which is expected to fail.
