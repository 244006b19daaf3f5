# long4: further seeds of the loggers' model fail

**Who found it.** A model that played 11,590 new seeds after [the mends of long3](long3-two-more-seeds.md), with vouching.
Of 1,840 with `--rows`, three failed. Of 3,740 with `--rows --spool`, one did. None failed of 6,010 with neither flag. So more will be found.
Each plays with `blindmesh-histories --rows --replay SEED`. All four fail without those mends too. Only the first was shown on real processes.
In the first two, an image of a card is put back so soon that it stays in the era of the card that it replaces.

| Seed | How it showed | Cause |
|---|---|---|
| 110100218 | A row was in no listed file, and the read named no conflict. **It now names one.** The row is still in no listed file. | Two images, each put back with the logger's folder, added different rows to one log. Branches of one era get no names of their own, and are to be a conflict. But the log was then displaced, and `resolve::aside` looked for no rivals. |
| 110100428 | A recording that is aside shares records with one in another folder in silence. | Its successor was edited and moved while the card was changed, and the next file under the name folded that. We guess that `found_again` seeks the moved file only in later eras. |
| 110101145 | `done/1.csv` and `incoming/1.csv` share a row in silence. | A wiped card first saved the log as `done/1.csv`, so that key never had the old name. An old folder then came back, and the log grew in it before any look. We guess that neither a name nor a time ties the two. |
| 110301639, `--spool` | A log that is aside shares a row with `done/0.csv` in silence. | An old copy of a deleted log came back, grew and was moved before any of it was saved. The card had saved and deleted that log itself, and its label says that the new file is a log. We have not found which test in `found_again` passes it over. |

**What is mended.** A file that is aside now names the ends that other disks gave it in its own era and under its last name, as it did before it was displaced (`Rivals::branches_of_aside`). The Python reader does the same.
One test replays the first seed and asks for that conflict. Another, in `test_watched.py`, makes such a fork with real processes.

**The first seed still fails the model,** which asks for each row in a listed file or a fold. To count a conflict as enough would have weakened it.
To list each such branch under a name of its own would satisfy it, but the catalog keeps one end for each file, name and era, and a tag has no room for a disk.

**Not fixed: a fork in an earlier era hides a row in silence.** We met this while writing the second test, with real processes:

1. A gateway saves `1` with no archive in reach. Take image A, let it send, and take image B.
2. Put A back, and add `2` to the log. The card gathers both rows into one part, and sends that at the position of the first, in the same era.
3. Put B back with a log of `1`, and add `3`. This card begins a new era.

The two parts of the old era have one position, and we take it that their ids decide which is its end. If it is `1 2`, that is listed aside, as it should be. If it is `1`, the log goes on from it, and `2` is in no listed file.
Neither reader then warns. That happened in one of six runs, and in both of two in which the log was displaced afterwards. `ls --versions` still shows the row's version.
The mend would be to ask `branches_of_aside`'s question of every end that a file goes on from, whether it is aside or not. That would also cover a fork before a rename, which we have not tried. It touches each read of a forked station, and we had no time to test it.

**Not fixed** either are the other three seeds.

**Also seen, and not traced.** With `--without-clocks --lazy`, four of about a hundred new seeds fail, with and without this mend: 120000037, 120000040, 120000050 and 120000101.
In two, a lazy listing lacks the warning of a name's fold. In one it gives that warning with another id, and in the last a lazy read tells of a wider gap.
