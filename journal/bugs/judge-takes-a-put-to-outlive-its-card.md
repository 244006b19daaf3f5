# The judge took a `put` on `logger1` to outlive its card

**How it showed.** [Seed 47002](../runs-of-the-checks.md#the-last-check-with-the-newer-features) had 19 breaches about one `put`, whose card was put back before any sync had succeeded.

**Cause.** `logger1` watches a folder that is not on its card, so it saves those rows again after any fault of the card. The judge expected that of all its writes. But the recorder also gives that gateway `put`s, which are on the card alone.
The limit of B16 says that data which is not yet replicated is lost with its disks, and P4 cannot speak for what the card no longer has. So the judge was wrong to take the next `sync` as confirming it. The same holds for rot, under P9.

**Fix.** `outlives_card` is true only of `logger1`'s watched files, in both places. Its `put`s are judged as any other gateway's: they are owed if they were replicated or the card still has them, and rot in them must raise `saved_lost`.

**Checked.** A second language model compared the change with PROMISES.md. It did not have the record of 47002, and so did not judge that again.

**Tests.** `OutlivingACard` in `test_judge.py`. One of its tests failed without the fix, and three show what is still owed.
