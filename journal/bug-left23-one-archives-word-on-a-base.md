# left23: a delta is confirmed on one archive's word

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K1](bug-K1-delta-on-a-lost-base.md).

**How it showed.** With archives of `3246982c`, `put --wait` confirmed a delta whose base had rotted on all three.

**Cause.** Such an archive reads nothing back, and reports only the losses that it knows of. A liar could do the same.

**Not fixed.** A gateway could send a file whole unless an archive has answered the question.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
