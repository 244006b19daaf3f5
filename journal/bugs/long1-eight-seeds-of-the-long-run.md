# long1: eight seeds of the loggers' model fail

**Who found it.** A model that ran [20,500 new seeds](../leaving-a-listing.md#the-model), and over 6,000 before them. Each plays with `blindmesh-histories --rows --replay SEED`. All eight also fail on a build from before the last fixes. None was shown on real processes.

| Seed | How it showed |
|---|---|
| 10018741 | A log gained a row and was moved out before the next look, and that row is in no file. An earlier copy of it had come meanwhile, and the watcher took that for a move. Why the row was not read from the open file was not traced. This is the one to begin with. |
| 10019732 | A log reads with half a row at its end. |
| 10007228, 10008214 | A file was renamed around a card that was wiped and then put back, and is listed under both names in silence. That is akin to [K13](K13-rows-twice-in-silence.md). |
| 10011458, 10017998, 10020212 | A row is listed twice in silence. The causes were not traced. |
| 8005480 | After a card was put back, a listing warns of shared rows where there are none. |

A ninth, 8003995, [was fixed first](crowd1-copied-in-a-crowded-folder.md). Under [the four rules](../four-rules.md), five more passed. Why 10018741 does was not traced. The last three had three causes.

| Seed | Cause | Fix |
|---|---|---|
| 10019732 | The gateway guessed that an unended line was whole, since its logger had closed the file and had once ended a line late. | Every unended line of a log that grew now warns, as it does when the log is only finished. |
| 10007228 | A folder that was put back brought an old copy of a file that had long been aside. The card knew that name, so it did not say *unknown*, and the reader compared nothing. | A file is also compared with those that began later and are dated earlier. The same seed then showed that for a file that still had its name. |
| 10008214 | The reader found the moved file, and took its first span in that era. An old card had only signed that span's parts again, so it had none that counted. | It takes the first span that has one. |

**Test.** `testing/histories` plays all eight.
