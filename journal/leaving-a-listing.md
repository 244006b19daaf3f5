# When a file may leave a listing

Status: replaced in part by [four rules](four-rules.md) and [folds and shared rows](folds-and-shared-rows.md), for the guesses and their warnings. Warrants and markers stay.

**The problem.** Testers found some twenty ways in which confirmed rows left every listing, with exit 0 and no warning. A gateway guesses whether a
file was overwritten or merged, and readers believed it. The guesses had been mended case by case, and rewritten, and each time they bred more.

**The rule.** A file leaves a listing in silence only on a person's word, or on proof that has arrived. A guess hides only a file that never grew,
behind a later one of its own name, and the listing then warns. `naming/leaving.rs` decides by labels, and `overlap` by bytes. A mirror trusts neither,
and compares its own copies.

## The options

| Option | Why it lost |
|---|---|
| Tune the guesses again | A daily file of one row and a file of current values have the same bytes. |
| Hide a file only if the next has all its rows | Two dry days have equal bytes, so one is still lost. It also floods: with every name declared a log, five files that changed 100 times became 500, of which S3 refused 99. |
| Announce a merge only once the other file is replicated | Argued only. It helps no courier's file, no rescue from one folder, and no part that rots later. |
| Name the file that was overwritten | Argued only. While one version is backlog, the one before it would be listed aside. Naming the first of the lineage gives one answer in any order. |
| Let the reader ask whether a file grew, by its parts | Rows that wait for the link are gathered into one part, so a log that grew can look as if it had not. Readers do this only for labels with no warrant. |
| Only warn | The prototype did that for a `put`, a database that was reset, and a version that was aimed at another file. Each of these can be decided, and S3 shows no warning. |

## Wrong guesses

- The prototype let a merge count once the other file had arrived *so far*. A backlog arrives newest first, so the marker now names the bytes, and all must be there.
- It brought a merged file back if the other was retracted. That would have shown retracted rows again.
- It put the warning on the listed file. A name whose last file has moved away has none, so the warning belongs to the page.
- Listing the tables of [gate8](bugs/gate8-daily-table-hidden.md) raised a false alarm for each, since the reader too took a serial number for a row.

## The model

`blindmesh-histories --arrivals` has loggers that merge, trim, correct, and write identical days. Each object is put into any of four logs, which are sent from either end.
After every arrival, each row that has come must be listed, or lie in a file with a gap. At the end a reader that watched must agree with a fresh one, and each row is counted.
Before the fix, 294 of 300 histories failed, 46 of them on the daily table of gate8. Seed 4 was gate2, seed 215 was lazy3, and seed 340 was ops9.

After the fix the model found two more. A dry day under a new name was taken for a move of the last, deleted one. And the design let a new card's next file of a name hide any
file that it began with. It must now be longer, and not have been seen to begin.

**The long run** had 20,500 new seeds, from 10,000,000 on, in lots of 50. All 16,400 of `--arrivals` passed. Of the 4,100 of `--rows`, [seven failed](bugs/long1-eight-seeds-of-the-long-run.md).
It took 37 minutes on ten cores of a busy machine, at `opt-level = 2`. Use a process for each core: eight threads in one played 2.1 seeds of `--arrivals` a second, and eight processes 5.7.
Later fixes were not in that build. Those of crowd1, brook5, brook6 and brook16 act only beside over 1,024 files or a write-ahead log, which these seeds never have.

## What it costs

- A label that overwrites or merges gains 4 to about 40 bytes. Earlier readers skip them. Catalogs are rebuilt once.
- A file that grew and was then corrected, trimmed in place or given a new header is listed beside its successor, with a warning. `watch-overwritten` ends that.
- Earlier releases' labels have no warrant. Their versions warn, and their merged files are listed again until one `settle` for each gateway.

## What is left

S3 shows a guess only in a header. If a logger writes the very same bytes over a file, that is one file. So is half a dry day that a card died in, if the next card finds more of another under that name. While a bulky log waits, the rows of a merge can arrive before its marker, and are listed twice until that comes.
