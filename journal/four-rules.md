# The gateway has four rules

Status: current

**The problem.** We wanted a pattern such as `*.csv` to miss no row, to have none twice, to list few files, and to need nobody's word. So the gateway guessed what a logger
meant when one file replaced another. It read dates, record numbers, closing tags, separators, and the columns of databases. Thirty-six of the worst open bugs came from those guesses,
and each mend bred more. The question cannot be decided for files: a day's table that is overwritten looks just like `latest.jpg`, and a day's database just like one of latest values.

**The decision.** "Each row once" moved to `blindmesh rows`, where it can be decided. Files are only promised to be as the logger wrote them. A file was renamed, goes on, was carried
into another, or is new. A new file's label rests on what the gateway *saw*: the last file is folded if it held the name until this look, never grew, and is no declared log.
Readers warn of each fold, and of a made-up name that shares rows with its successor.

| Guess that went | What happens now |
|---|---|
| A table with several times, numbered rows or 4 kB is a log | It is folded with a warning, until it is declared. |
| A file with the last one's end is a window, and a far shorter one is a trimmed log, which is split | One that grew stays whole, and reads warn of the shared rows. |
| A log with other separators, or a document that grew before its closing lines, is a sure version | The first stays listed with a warning, and the second is folded with one. |
| Five fates of a database's tables, by samples, keys and columns in order | Each table begins with all its earlier rows, or the snapshot is a new file. |
| *Unknown* wherever two files might share rows | It is said only if the card has no memory of the name. Readers hide the start of the next file after it, and one dry day is the start of the next. |

| Option | Verdict |
|---|---|
| Delete rule 3 too | A month of 162 kB would cost 12 kB of radio in place of 2 after a copy and truncation, and 44 kB in place of 0.4 after gzip. |
| Let rule 3's guards read no date | Then every log could be a dry gauge's, and a merged or compressed table would be listed twice. `outline.rs` keeps what the guards need. It decides only whether a proof by bytes is believed, and never what is folded. |
| Fold a file that was rotated and never seen to grow | A rotation by renaming would then list otherwise than before. Being renamed counts as growing. |
| Keep a hash of each row of a database | It would pass rows that are put in among earlier ones. It needs a file for each database, written at each commit. Such a commit is folded with a warning instead. |
| Say nothing of a recording that is given its header | Readers compare only text, so it would be doubled in silence. The gateway marks the two as twins. |

**New state.** There is none. A cursor loses its checksum of records, and most of each table's record. The fields that stay keep their numbers, so earlier cursors are read as they are.
An order's `watch-logs` are added to the gateway's own, so a thief's order cannot have a log folded.

**What it costs.** A log of 162 kB was rotated in four ways. These are the bytes that the gateway then sent, with two syncs, in one run each. The listings were the same.

| | Before | After |
|---|--:|--:|
| Renamed | 615 | 610 |
| Copied and truncated | 860 | 860 |
| Compressed | 316 | 316 |
| Merged into another | 10,643 | 10,638 |

Users pay in warnings. A GPX track that is begun again, or a daily table that nobody has declared, used to list rightly with no setting.

**The model.** `testing/histories` checks both promises after each delivery, in `promises.rs`. It used to excuse a row that was listed twice after a crash or a new card, if some file warned. Now nothing excuses a promise, and the older checks stay beside them.
Its first find was old: a file that was renamed after a kill had its move saved at the last offset that its cursor knew, which hid later rows until they came again.
