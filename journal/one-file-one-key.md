# One file, one number

Status: replaced in part by [four rules](four-rules.md), for what tells a log from a file that is overwritten

## The problem

The watcher tried to work out what a logger had meant. If it had deleted a file and the logger made it again, it joined the two, and then graded how sure the join was, by the times in the rows, the shape of a row, a date in the name and the logger's habits. If a file lost rows out of its sight, it said so in the top bits of a random number. That bred 61 of our bugs, and twelve were still open.

Meanwhile the plain cases were wrong at default settings, on real processes:

| The logger | A query over the station gave |
|---|---|
| moves each file from `incoming/` to `done/` | 5,000 rows for 2,500 |
| rotates, and keeps two files | 1,500 rows of 2,500 |
| moves its log out of the folder | 202 rows of 240 |

All three have one cause. The unit was the *name*, which read as its latest file, so whatever happened to a name had to be explained.

## The design

The unit is the file. It has one random number, its bytes only grow, and it is where its last part says. A file that takes a name says one of three words about the last one: `Version`, `Log` or `Unknown`. `matching` finds which file is which, and `succession` chooses the word. Nothing else decides either.

Each row is then listed once as long as two things hold: a move is never missed, and `Version` is never said of a file whose rows are nowhere else. Every doubt goes to `Log` or `Unknown`, which hide nothing.

## What tells a log from a file that is overwritten

| Rule | What breaks it |
|---|---|
| By the name's ending | `latest.csv` is state, and `gps` is a log. |
| Truncated in place is a log, and renamed onto is state | `open("w")` truncates, and a rotation renames onto the oldest file. |
| Seen to grow | A rolling window grows and is then trimmed, and a corrected copy replaces a log. Each would be listed again at every change. A log that was there before the gateway started is never seen to grow. |
| Seen to grow, unless the new file has its last rows | Right for those two, but not for the third. |
| **The same, and 4 kB of rows counts as growth** | Chosen. It keeps a large file of state whose rows are all new, which repeats no row. |
| Compare the first field of each row, to see a recalibrated copy | A log that numbers its rows from 0 each day would hide the day before. Left to a pattern. |

The old file's bytes are gone by the time that the question comes up, so a cursor keeps 32-bit hashes of its first row, one from the middle and its last three. A match needs the last two in a row. They are the last *rows*, since a log that ends with its header, as after a reboot, would otherwise be found in every new file. Out of sight they must also have 24 bytes, since `1.42` and `1.43` follow each other in any long file.

A file that follows a log counts as one for one generation. We first meant that to last. But a shell script that writes its state in two steps is seen to grow sooner or later, and its name would then have piled up files for ever.

## Following a file

- **Into a copy that was already saved.** A look can fall between `cp` and `truncate`. We had planned a field in the label by which one file absorbs another. It is not needed: the original's number moves onto the copy's name and says `Version`.
- **Changed and then moved,** as a recording is when it is closed. The number moves first, and the next look overwrites it there. The file is known by its inode and time of birth, or by its last records.
- **Out of the folder.** The 128 files that changed last stay open. One that has left goes through the same matching as the rest, under its last name or the name that readers give it. Notifications would not do: they say that a file has gone, and do not give its bytes.

An open file keeps a card from being unmounted, and on Windows can keep a logger from opening it. So on a card a file is closed after a minute of rest, and on Windows and its shares none is kept.

## A crash between a part and its cursor

A header was saved, then a row, and the power went before the cursor moved. The logger began the file again with the same header, which fitted the cursor, and the row dropped out in silence. Now the cursor notes each part *before* it is saved. That note is synced only until the log has a row of its own, so a row costs the fsyncs that it did.

## A card that hangs

A process used to try each inner card with `sync -f` before each look, which left the look itself open to a hang. Now each card has a thread that makes all its calls, and the watcher stops waiting after 2 to 8 s. A folder with no card in it has no such thread.

## Wrong guesses, and what found them

| What we assumed | What happened |
|---|---|
| A file that is emptied in place can wait a look, in case it is being rewritten | A gateway that looks once at each boot waited for ever, and the second look counted as in sight. It now waits only if the last look saw the old file. |
| An inode names a file | A log that was emptied in place left its inode to the next. The old number then "moved" back to its name. |
| A name's own cursor comes first if its bytes fit | An empty file fits anything, so a log that was rotated onto one was listed twice. The seeded loggers of `testing/histories` found it. |
| 32 bytes are the least that can be told from chance | A header and one row had 31. |
| A move that is not yet saved must keep its name | After a second rotation and a kill, it kept a name that its file had left. |
| A file that is overwritten can be forgotten at once | If its successor was moved before it was saved, the old one stayed listed. The new cursor now keeps where the old one ends, and moves that first. |
| A file that has changed may be known by its last rows | Two displaced cursors then took turns under one name at every look. A cursor gets only one verdict. |
| Two last rows in a row identify a log | NMEA ends each second with the same two sentences, and some logs with the same footer. The last row must now be unlike those before it, and a file that was moved, or that a rotation displaces, is never a version. A model that tried real loggers' habits found this and the next three. |
| A file that has left the folder is still the log | `logrotate` shreds it. It is drained only while it still has what was saved. |
| A file that has all of another's bytes is its copy | Two rain gauges on a dry day. One that grew counts only if it was made after the other's last write. |
| A database that is no shorter is the same one | A new one has as many pages. It must be the same file, or count more commits. |
| The cursors of files that have gone can stay in memory, 4,096 at most | A card of 50,000 photographs that is taken out and put back would have been listed twice. They now rest on the disk, and there may be as many as the folder has had files. |

## What is left

The watcher did not get smaller: 5,800 lines without its tests, where it had 4,300. The guessing has gone, but snapshots, encodings, open files and the threads of cards are new, and following a file has more cases than we expected.

[The page of limits](../docs/KNOWN-LIMITS.md#watched-folders) lists the histories that leave the same bytes. A rotation that compresses lists the log and its `.gz`: following a file into its compressed copy was not tried.
