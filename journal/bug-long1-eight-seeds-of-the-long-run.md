# long1: eight seeds of the loggers' model fail

**Who found it.** A model that ran [20,500 new seeds](leaving-a-listing.md#the-model), and over 6,000 before them. Each plays with `blindmesh-histories --rows --replay SEED`. All eight also fail on a build from before the last fixes. None was shown on real processes.

| Seed | How it showed |
|---|---|
| 10018741 | A log gained a row and was moved out before the next look, and that row is in no file. An earlier copy of it had come meanwhile, and the watcher took that for a move. Why the row was not read from the open file was not traced. This is the one to begin with. |
| 10019732 | A log reads with half a row at its end. |
| 10007228, 10008214 | A file was renamed around a card that was wiped and then put back, and is listed under both names in silence. That is akin to [K13](bug-K13-rows-twice-in-silence.md). |
| 10011458, 10017998, 10020212 | A row is listed twice in silence. The causes were not traced. |
| 8005480 | After a card was put back, a listing warns of shared rows where there are none. |

**Not fixed.** A ninth, 8003995, [was](bug-crowd1-copied-in-a-crowded-folder.md).

**Later.** Under [the four rules](four-rules.md), all but 10019732, 10007228 and 10008214 pass. Why 10018741 passes was not traced.

**Test.** `known_issue_long1_these_seeds_still_fail`, in `testing/histories`.
