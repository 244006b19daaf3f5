# K83: the test of every feature together excused too much

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** It looked for lost rows only just after two harsh steps. It accepted `too_few_answer` in any partition once a gateway had ever been killed. Later its deleting gateway was switched to `watch-delete-unsent`.

**Fix.**

- The model knows which logs a gateway has seen grow. Every new mirror must have all their confirmed rows, in the midst of a round and at its end. A station with a suspect or retracted log is left out.
- A machine may have `too_few_answer` only in a partition, and only between a restart and its next `sync`. Others may tell of it until the round ends.
- Three histories in four play the default `watch-delete`, and the suite plays one.

**A wrong guess.** The switch had been put down to too few archives. With the default back, 3 of the first 7 histories stood still beside five or six archives. The rows were only waiting out `watch-gather-for`, which is longer than the test's patience.

**Three faults of the test** showed beyond the seeds that the suite plays. Seed 27 did not know that `sync` exits 3 on a stopped gateway. Seed 33 took a suspect file for a later version of one that is listed aside.
Seed 87 did not know that the copy of a retracted log follows its rotation.

On an overloaded host, seed 5 then met `quorum_at_risk` in a partition, which is true. That alert is now expected wherever a mesh of more than five has dark archives.

**The five old seeds.** 990118, 990435, 1001048 and 1002080 passed once each. 990048 still failed: its card is cloned before the watcher has saved a large log, so both copies save it, and the model did not expect their conflict. It now allows that warning while such a write may be the latest.
