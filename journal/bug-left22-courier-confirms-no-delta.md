# left22: a courier never confirms a delta whose base went earlier

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K1](bug-K1-delta-on-a-lost-base.md).

**How it showed.** After a restart, `watch-delete` kept a later file that was on the archives, with no alert.

**Cause.** Only a link carries the question whether a base can be read.

**Not fixed.** A courier's file could carry the question and its answer.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
