# probe11: one gateway's questions stalled every archive

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A stolen gateway asked what was lost of 420 others, and honest writes took 4 to 22 s.

**Cause.** Any member could ask about any producer, as a courier must. Each open question is worked out every 50 ms.

**Fix.** No gateway is a courier of questions, so one that asks about another machine is refused. A stolen laptop can still ask.

**Cost.** None.

**Test.** Its settled script.
