# lead9: a restored laptop published to a removed one

**Who found it.** A model that followed up other testers' leads, on real processes.

**How it showed.** A laptop that was put back reached three of eight archives, which had missed a removal. The thief opened what it published.

**Cause.** A laptop made its read, and went on whatever the outcome.

**Fix.** It reads again each second until that is certain, and raises `too_few_answer` meanwhile. See [the design](../one-start-check.md).

**Cost.** A laptop that starts on the small side of a split sends nothing there.

**Test.** `a_laptops_first_page_waits_for_a_certain_read_and_for_dials_that_hang`.
