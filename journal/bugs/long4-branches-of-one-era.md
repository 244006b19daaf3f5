# long4: further seeds of the loggers' model fail

**Who found it.** A model that played 11,590 new seeds after [the mends of long3](long3-two-more-seeds.md), with vouching.
Of 1,840 with `--rows`, three failed. Of 3,740 with `--rows --spool`, one did. None failed of 6,010 with neither flag. So more will be found.
Each plays with `blindmesh-histories --rows --replay SEED`. All four fail without those mends too. Only the first was shown on real processes.
In the first two, an image of a card is put back so soon that it stays in the era of the card that it replaces.

| Seed | How it showed | Cause |
|---|---|---|
| 110100218 | A row was in no listed file, and the read named no conflict. | Two images, each put back with the logger's folder, added different rows to one log. Branches of one era get no names of their own, and are to be a conflict. But the log was then displaced, and `resolve::aside` looked for no rivals. |
| 110100428 | A recording that is aside shares records with one in another folder in silence. | Its successor was edited and moved while the card was changed, and the next file under the name folded that. We guess that `found_again` seeks the moved file only in later eras. |
| 110101145 | `done/1.csv` and `incoming/1.csv` share a row in silence. | A wiped card first saved the log as `done/1.csv`, so that key never had the old name. An old folder then came back, and the log grew in it before any look. We guess that neither a name nor a time ties the two. |
| 110301639, `--spool` | A log that is aside shares a row with `done/0.csv` in silence. | An old copy of a deleted log came back, grew and was moved before any of it was saved. The card had saved and deleted that log itself, and its label says that the new file is a log. We have not found which test in `found_again` passes it over. |

**The first seed is mended,** with a silent loss of the same kind that we met on real processes. [Each disk's end of a file now has a name](../two-disks-in-one-era.md).
A first mend only named the branch as a conflict. To count that as enough would have weakened the model, which asks for each row in a listed file or a fold.

**The other three** had one cause: no name and no time tied the two files, and each search for [neighbours](../folds-and-shared-rows.md) was a guess at such a tie. Our guesses in the table were right, but for the second.
There the moved file was found in the same era, by the look that folded the successor, and the model's gateway has a clock that says anything, so no file ever seemed to be of one look.

| Option | Verdict |
|---|---|
| One more search for each seed | That is how the others were bred. |
| Compare every file with every file of a later card | A station of ten thousand files would cost a hundred million verdicts. |
| Keep a hash of each file's first row in the catalog | It would be exact, but a stolen laptop keeps its catalog, and readings are easy to guess. |
| **Compare each file with the first 32 that each later card found, and that were written since** | Chosen. It asks no name. Only rows that cannot recur count, so a dry gauge gets no false alarm. A file of an earlier card now costs its reader up to 16 kB of each of those, once. We did not time that. |

A folded successor also passes the search on to the look that folded it, and what one life found at its start counts as one look, whatever the clock says.

**Four more were mended with them.** The first three fail on the release's first build too.

| Seed or script | Fault | Fix |
|---|---|---|
| 140000020, `--rows` | A row was in no listed file. A gateway was killed after saving it, offered it again, and the logger emptied the log before it was read. The failed save cleared the cursor's offer, so the empty file went on under the old key. | A failed save leaves the offer that a crash had left. |
| 140000013, `--rows` | A gateway's note of a twin warned of a file that was left out for the very one that was read. | That warning is dropped. The Python reader still gives it. |
| 131000573 | A name read as a clone's old backlog in silence. Its rival was passed over as having moved, though only a third disk had it elsewhere. | A move counts only if the disk of one of the two made it. |
| `last1` | A short undated log that was rotated across a wipe was listed twice in silence. The copy was found both as of one look and as found again, and only the first, weaker, test was made. | Both are made. |

**Also seen, and not traced.** With `--without-clocks --lazy`, four of about a hundred new seeds fail, with and without this mend: 120000037, 120000040, 120000050 and 120000101.
In two, a lazy listing lacks the warning of a name's fold. In one it gives that warning with another id, and in the last a lazy read tells of a wider gap.
