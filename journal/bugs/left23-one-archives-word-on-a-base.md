# left23: a delta is confirmed on one archive's word

Status: replaced by [its fix](../receipts-cover-bases.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K1](K1-delta-on-a-lost-base.md).

**How it showed.** With archives of `3246982c`, `put --wait` confirmed a delta whose base had rotted on all three.

**Cause.** Such an archive reads nothing back, and reports only the losses that it knows of. A liar could do the same.

**Fix for earlier releases.** An archive that passes over the question now shows nothing. The gateway tries another, and the delta stays unconfirmed until one that is upgraded answers.

**Cost.** A gateway that is upgraded before all its archives exits with 3 from `sync` after such a delta.

**Fix for one good copy.** The archive that is asked now has three read each base back (`sync/holder/bases.rs`). If fewer can, it asks again every two seconds while repair works. After a minute it says that it cannot tell,
so the delta stays unconfirmed, and is no orphan.

Insisting on three readings was weighed. With three copies and a holder that sleeps, repair waits a day, so every `sync` of a night would fail. An archive of an earlier release never answers at all.
So once one reading is intact, a holder that is dark, or silent for five seconds more than twice as long, counts by its claim.

**Cost of that.** Three reads of a base on the archives for each confirmation, where there was one, and no radio. A silent holder delays a confirmation by five seconds.

**Not fixed.** Such a claim may be of a copy that has rotted. And the answer is one archive's, unsigned. Signed readings would cost some 140 bytes of radio for each base in each question, and a chain has up to 64.

**Tests.** Two scripts in `testing/known/settled` have the earlier release and the one good copy. The one in `bugs` has a silent holder, and is expected to fail.
