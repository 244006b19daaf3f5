# What a label says of a name

Status: replaced in part by [folds and shared rows](folds-and-shared-rows.md), for which files a listing compares and hides

## The problem

A name read as its latest file, and nothing else was listed. So a moved file was listed twice, and a rotation that kept two files gave 1,500 rows of 2,500. Where rows dropped out through no act of
the logger's, the reader tried to find that out and warn. It did so from flags that were hidden in random numbers: 24 bits of a file's number, 25 of a mark, and a header called `takes`. They were
hidden because an older reader refused a flag that it did not know. [One file, one number](one-file-one-key.md) has the gateway's side.

## What the label says

| Option | Verdict |
|---|---|
| The first part under a name gives the displaced file's key | It costs 8 bytes once. But the word is then in one part, which a crash, a gathering, a retraction or a backlog can take away. The old `takes` header had needed its own bookkeeping for that. And a wiped card has no key to give. |
| The gateway moves the old file to a new name itself | The reader would need nothing new, where the past is known. But it needs its own names for an unknown past anyway. |
| An overwritten file keeps its key | A read would go through every version's parts, and a retraction would hide them all. |
| **Every part has two flag bits: version, log or unknown** | Chosen. A row's flags took two bytes already, so it costs nothing. It speaks of whatever had the name, and lives say whether this disk could know that. |

We first added a flag by which a file is absorbed by its copy, and took it out again within the hour: to move the key onto the copy says the same.

A label can now have optional fields, each with a number and a length. An odd number must be understood. Such an object is still listed under its name, and only its bytes are refused.
Had we refused the label, the name would have read as its earlier version in silence.

## Listing what no label names

A file that is aside has a name that the catalog's table lacks, and a listing must be in order and in pages.

- **Deleting a row from an index when a file is overwritten** was the first idea. But whether a label counts depends on the roster: a thief's word would have hidden a log for good.
- **Going through a name's versions** is right, but a file of state has millions.
- **Chosen:** small tables that only say where to look, and one rule, `place_of`, that judges each candidate when it is asked. A file can be aside only if it or the next one said that it overwrote nothing, or it is the last of an era.

The first draft tried every file that a name had ever had. A rotation that keeps fifty files takes each through fifty names, so those that have moved on are now left out in SQL.
Ten years of daily rotations that keep 14 files, beside 87,600 versions of a file of state, list in 0.84 s (a debug build with optimisation, on a busy machine). It was 22 s until we found that SQLite answers `>` on a row of values by stepping through every equal row.

The key goes before the *first* dot, so that `*.csv.gz` and `*.1.csv` still match. It has all 16 digits, so that a read needs no search.

## When nobody knew

The bytes decide, and that costs fetches. A listing compares 512 bytes first, and stops at a difference. Answers are kept as hashes of question and answer, so a stolen laptop learns no more than that two files were alike.

The hard part is *which* files to compare, since a file may be rotated while its gateway is wiped. A hash of each file's first row would pair them at once. But the catalog must keep nothing that confirms a guess at contents,
and a replacement gateway has another key. To fetch every file's first row costs each laptop a station's whole history for each new card. So candidates come from names and times, within bounds that
[KNOWN-LIMITS.md](../docs/KNOWN-LIMITS.md#watched-folders) gives. A time can only make the reader miss a pair. It never hides a file.

We guessed that a later card would only have *later* copies. The model showed otherwise: an image that has the logger's folder brings back an old copy of a file that has long been rotated away, under an old key.

A trial with real processes found two more things. A wiped card saves its files before it has heard of any archive, so each was a conflict of order, though the old one was plainly its start. And a new card has not seen a log grow,
so it may overwrite its copy of one, which then took the old card's log out of the listing too. An heir that is overwritten now hides no log.

The warning of shared rows is on the older file only, so a live name never fails for its past. It exits 0, since no row is missing. S3 refuses that one file, since it cannot warn.

## Old labels

We mapped the hidden flags to *unknown*, so rows that were only warned of are now listed, and the code that hunted for them is gone. Two things stay as they read. A loss that an admin had settled is not listed, since its rows might
then be counted twice with the warning already ended. And two old branches of one file stay a conflict, as a frozen vector has it. With real programs, data from `090a275` read the same after an upgrade but for one file aside, went on growing,
and was rotated, and the old mirror's copies were renamed.

## Mirrors

A copy has only a fingerprint, so the node searches the name's parts for it, and follows that file. All moves are made before any fetch, or the new `level.csv` would replace the copy that was to become `level.1.csv`.
We first had the node offer the names that files had left. But an aside name can vanish without a trace, so the command walks its folder instead.

## The rules, as they were built

**A logger's file is one file here.** Its parts share a random **key**, and it is listed under the name in its last part. Each part also says what became of the file that had that name
before: it was overwritten, or it is a log with other rows, or the gateway cannot know. A log stays listed **aside**, under a name made from its key. Since every part repeats this, no crash,
lost part or gathering can lose it. The word counts only if lives show that the same disk had saved the other file, because a card that is put back does not know that it was.
Where nobody knew, the reader compares bytes: the older file is left out if it is the start of the newer, and otherwise warns if they may share rows. So a file's name and these warnings follow
from its own parts and from later objects, and a reader that walks back from the newest data need not look further.

## The model

`blindmesh-histories --rows` plays loggers whose every row is unique, against the real watcher, outbox, catalog and listing. Its oracle knows what they wrote, and when a gateway was left in peace. Its first run failed 446 of 1,000 histories.

| It found | In |
|---|---|
| A rotation onto an empty file gave the moved file the empty one's key, and so listed it twice | The watcher |
| A copy of a log of under 32 bytes was not followed | The watcher |
| Two cursors took turns at one name, with an empty part at every look | The watcher |
| A move was lost if the gateway was killed before it was saved | The watcher |
| Old copies on a card that was put back were listed twice in silence | The reader |
| A file warned of an *earlier* one, which was not even listed | The reader |
| A state that a restored card believes it has saved was called missing | The oracle |

It excuses two things that nothing can tell: a log that was never seen to grow may be taken for overwritten, and a correction is only made between two quiet looks. It does not play clones, rot or full cards, which the older model does.

The suite plays seeds 0 to 299, and sees four planted bugs caught: a moved file that stays, a superseded log that goes, half a row, and a file that is not drained. **Of seeds 1,000 to 2,999, twelve still fail:** eight have a row twice with no warning, one lacks a row, and three warn needlessly.
Each of the first nine puts back an image that has the logger's folder too, so that old files come back under keys and names that the other card had used otherwise. They are 1014, 1036, 1451, 1698, 1843, 1897, 2125, 2251 and 2333. [Each row once](each-row-once.md) tells how they were mended.

The older model's oracle had to give way in three places. A name may read as empty, or as a moved file before its new rows, since a move is now a part of its own. A name may be absent if its file has moved. And another card's last write
needs no warning if its file has moved on, or is the start of another.

The older model's seed 10155 with `--live` warned of lost rows, by following a chain of doubted files to one that had been saved again under another name. That search no longer exists.
