# left23: a delta is confirmed on one archive's word

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K1](bug-K1-delta-on-a-lost-base.md).

**How it showed.** With archives of `3246982c`, `put --wait` confirmed a delta whose base had rotted on all three.

**Cause.** Such an archive reads nothing back, and reports only the losses that it knows of. A liar could do the same.

**Fix for earlier releases.** An archive that passes over the question now shows nothing. The gateway tries another, and the delta stays unconfirmed until one that is upgraded answers.

**Cost.** A gateway that is upgraded before all its archives exits with 3 from `sync` after such a delta.

**Not fixed.** The answer is still one archive's, and proves one good copy. Three signed readings would be as strong as receipts. That needs a signature in `BaseRead`, some 200 bytes more of radio for each question, and a wait for the repair of a base that was sent again.

**Tests.** Its script in `testing/known/settled` has the earlier release. The one in `bugs` is expected to fail.
