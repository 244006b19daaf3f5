# long5: five of 20,000 new seeds of the loggers' model fail

**Who found it.** A model that played new seeds after [the mends of long4](long4-branches-of-one-era.md), with a release build of `adc7a5b81`.
The two mends below came after that run, and only about 120 seeds and the old ones that have tests were played with both. None of these was shown on real processes.

| Flags | Seeds | Played | Failed | Still fail |
|---|---|--:|--:|--:|
| None | From 150000000 | 12,000 | 2 | 2 |
| `--rows` | From 151000000 | 4,000 | 3 | 1 |
| `--rows --spool` | From 152000000 | 4,000 | 2 | 1 |

All seven fail without long4's mends too.

**Mended.**

| Seed | Fault | Fix |
|---|---|---|
| 151002033 | A log was emptied in mid-row, and the empty file passed for a table that is written whole. Its next half row was then saved with no warning. | An empty file shows nothing of that. |
| 151002179 | A file had a row on one card, and was empty on the next. A fold hid both ends, but the listing asked only the empty one whether to warn. | It asks each end, as the Python reader did already. |

**Not fixed.** Each plays with `blindmesh-histories FLAGS --replay SEED`.

| Seed | How it shows | What we know |
|---|---|---|
| 150006820, 150011387 | A name reads as bytes that no file of that name ever had. | A file with an unended line was moved, and was then replaced or emptied. The line was saved under the new name, and we take it that it lacks the mark of half a row. |
| 151003891, `--rows` | Two files that are aside share a row with no warning. | It was not traced. |
| 152002817, `--rows --spool` | `done/0.csv` and `incoming/0.csv` share a row with no warning. | A log was moved after its folder had been put back, and the card was then put back again. We have not found which test passes it over. |
| 152003889, `--rows --spool` | The table has six dated rows, and the judge counts five that have arrived. | It passes since the two mends. We did not trace it, so they may only have changed its story. |
