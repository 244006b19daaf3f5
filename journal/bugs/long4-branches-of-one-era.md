# long4: further seeds of the loggers' model fail

**Who found it.** A model that played 11,590 new seeds after [the mends of long3](long3-two-more-seeds.md), with vouching.
Of 1,840 with `--rows`, three failed. Of 3,740 with `--rows --spool`, one did. None failed of 6,010 with neither flag. So more will be found.
Each plays with `blindmesh-histories --rows --replay SEED`. All four fail without those mends too. None was shown on real processes.
In the first two, an image of a card is put back so soon that it stays in the era of the card that it replaces.

| Seed | How it showed | Cause |
|---|---|---|
| 110100218 | **A row is in no listed file, and the read names no conflict.** It is still stored, as a version of its name. | Two images, each put back with the logger's folder, added different rows to one log. Branches of one era get no names of their own, and are to be a conflict. But the log was then displaced, and `resolve::aside` looks for no rivals. |
| 110100428 | A recording that is aside shares records with one in another folder in silence. | Its successor was edited and moved while the card was changed, and the next file under the name folded that. We guess that `found_again` seeks the moved file only in later eras. |
| 110101145 | `done/1.csv` and `incoming/1.csv` share a row in silence. | Not traced. An old folder was put back, a log in it grew, and another image of the card was restored before any look. |
| 110301639, `--spool` | A log that is aside shares a row with `done/0.csv` in silence. | Not traced. An old copy of a deleted log came back, grew and was moved before any of it was saved. |

**Not fixed.** For the first, a read of a file that is aside could name the branches of its own file, where the log is forked. The Python reader would have to follow, and the model would have to count the rows of a named conflict as told of.
To list each such branch under a name of its own would need no change to the model.
