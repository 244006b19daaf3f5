# long3: two more seeds of the loggers' model failed

**Who found it.** A model that played about 3,800 new seeds of `--rows` after [the mends of long2](long2-six-more-seeds.md), with and without `--spool` and vouching.
Each plays with `blindmesh-histories --rows --replay SEED` and the flags below. Neither was shown on real processes, and each is now a test of `testing/histories`.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 100300900, `--spool --without-vouching` | Half a row was saved. | A card had last seen a new log in mid-row, and next found it begun again. One unended line that was overwritten passed for proof of a table that is written whole. The restore only made the gap long. | The new file must end with no line ending too. If its last line is shorter than the row before, that counts only from the second overwriting on. |
| 100400821 | A recording that was aside shared records with the present one in silence. | The present one began with all that had arrived of the file between the two, so readers took it for that file's alone. But the shared records lay in that file's gap. | A file with a gap stands for no other. |

**What the first costs.** A table whose last line is unended and shorter than the one before has that line saved at once from its third version on, and not from its second.

**What nobody can know.** A log that never gains a whole row between two looks, and is found in mid-row before and after it is begun again, looks like such a table. It is taken for one if the half row looks whole, or if that log had itself overwritten another.
The rest of the row follows with the next look.
