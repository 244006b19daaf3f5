# reef5: an old answer spared the question of a later theft

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** A gateway was retired, brought back, stolen, and left out by a restatement. The thief's version was read, and `theft_unanswered` did not stand.

**Cause.** Any removal or vouching by a present admin counted as a judgement, even from an earlier time at which the machine was out.

**Fix.** A judgement no longer counts once a grant that has seen it lets the machine back in.

**Cost.** None.

**Test.** `reef5` in `testing/known/settled`.
