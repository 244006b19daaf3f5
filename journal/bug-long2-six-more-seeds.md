# long2: six more seeds of the loggers' model fail

**Who found it.** A model that played 2,080 new seeds after [the last mends of the four rules](four-rules.md). The aim was 20,000, and the machine was too busy. Most were of `--rows`, with and without `--spool`.
Each plays with `blindmesh-histories --rows --replay SEED`, and all but the first need `--spool`. A change to the watcher or the outbox can give a seed another story. None was shown on real processes.

| Seed | How it showed | What is known |
|---|---|---|
| 50008185 | The table has one row too few. | A restored card's log has a gap, so a read would be refused. Whether the table or the model's count is wrong was not traced. |
| 50009028 | Two recordings that are aside share records in silence. | It was not traced. |
| 50013113 | A log that is aside repeats another's rows in silence, after three restores and a wipe. | Only the earlier of two files warns, and an old card may have signed this one again in the latest era. That is a guess. |
| 50013000 | A recording's move is saved at an offset that no part reaches, so it would read with a lasting gap. | A power cut took its last piece from the spool. The next file's cursor had noted it as its forerunner by then, at the length that it had in memory. |
| 50001086, 50005131 | A recording warns of a twin that is not listed. | A crash kept the old file's zeros from being saved, so the new one begins with all that was, and readers leave the old one out. The gateway should then name no twin. |

**Not fixed.**
